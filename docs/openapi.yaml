openapi: 3.1.0
info:
  title: Tessera's admin API
  version: 0.4.0
  description: >
    What the operator's commands and the dashboard use. Any node answers for the whole store.
    Times are milliseconds since 1970. Every request under /api other than a GET is recorded in the
    audit log. An answer that is not a success has an Error for its body, unless the request could
    not be parsed at all.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers: [{ url: "http://127.0.0.1:8081" }]
security: [{ operator: [] }]

paths:
  /api/status:
    get:
      summary: Count what is stored, and list the nodes
      description: An unready node is also named among the problems. `format_level` is the store's, and for a node the highest that it knows.
      parameters:
        - { name: recount, in: query, schema: { type: boolean } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/backups:
    get:
      summary: Show how scheduled backups of the metadata are going
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Backups" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/nodes:
    get:
      summary: List the nodes, and what is wrong with either engine
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Nodes" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/traffic:
    get:
      summary: The last hour of all nodes' traffic
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Point" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/slow-requests:
    get:
      summary: This node's latest 16,384 requests that took 2 ms or more, newest first
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/SlowRequest" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/slow:
    get:
      summary: The slowest of all gateways' latest requests that took 100 ms or more
      parameters:
        - { name: user, in: query, schema: { type: string } }
        - { name: repository, in: query, schema: { type: string } }
        - { name: within_seconds, in: query, schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Slow" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/estate:
    get:
      summary: The largest accounts and repositories; null until the first count has ended
      parameters:
        - { name: search, in: query, schema: { type: string } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { oneOf: [{ $ref: "#/components/schemas/Estate" }, { type: "null" }] } } }
        default: { $ref: "#/components/responses/Error" }
  /api/sharing/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    get:
      summary: What the 16 latest large files of the repository KIND/OWNER/NAME share
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Version" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/audit:
    get:
      summary: The audit log, newest first
      parameters:
        - { name: days, in: query, schema: { type: integer } }
        - { name: limit, in: query, schema: { type: integer } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/AuditEntry" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/tokens:
    get:
      summary: List all tokens
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/ListedToken" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Make a token, and its user if need be
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewToken" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/IssuedToken" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/tokens/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    delete:
      summary: Revoke a token
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/names/{user}:
    parameters:
      - { name: user, in: path, required: true, schema: { type: string } }
    get:
      summary: Say whether a first token for this name would get the rights of an account of the legacy hub
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: object, properties: { only_on_legacy_hub: { type: boolean } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/keys:
    get:
      summary: List all access keys for S3
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/ListedKey" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Make an access key, and its user if need be. It is revoked as the token whose id is the key's last 16 digits
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewKey" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/IssuedKey" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/keys/{key}/limits:
    parameters:
      - { name: key, in: path, required: true, schema: { type: string } }
    post:
      summary: Add to an access key's limits
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/KeyLimits" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/ListedKey" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/organisations:
    get:
      summary: List organisations
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Organisation" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/organisations/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    put:
      summary: Make an organisation
      parameters:
        - { name: same_accounts, in: query, description: The names mean the legacy hub's accounts., schema: { type: boolean, default: false } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/organisations/{name}/members/{user}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
      - { name: user, in: path, required: true, schema: { type: string } }
    put:
      summary: Add a member, or change their role
      parameters:
        - { name: role, in: query, schema: { type: string, enum: [read, write], default: write } }
        - { name: done_on_the_hub, in: query, description: The legacy hub gives this user no higher role., schema: { type: boolean, default: false } }
        - { name: same_accounts, in: query, description: The names mean the legacy hub's accounts., schema: { type: boolean, default: false } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Remove a member
      parameters:
        - { name: done_on_the_hub, in: query, description: The legacy hub gives this user no higher role., schema: { type: boolean, default: false } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/blocks:
    get:
      summary: List the blocked files
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    sha256: { type: string }
                    blocked_at: { type: integer, description: Milliseconds since 1970 }
                    reason: { type: string }
                    complete: { type: boolean, description: False if a change was interrupted and must be repeated }
        default: { $ref: "#/components/responses/Error" }
  /api/blocks/{sha256}:
    parameters:
      - { name: sha256, in: path, required: true, schema: { type: string } }
    put:
      summary: Refuse every download of a file, in every repository
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { reason: { type: string, maxLength: 200 } } } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Serve a file again
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/prune/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string }, example: models/ada/llama }
    post:
      summary: Purge the large files that only a repository's old commits have
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                rule: { $ref: "#/components/schemas/Retention" }
                uncommitted_seconds: { type: [integer, "null"], minimum: 0, description: "Also takes the files that no commit names, if they were last uploaded this long ago. Without a rule it takes only those." }
                dry_run: { type: boolean }
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                properties:
                  dry_run: { type: boolean }
                  files:
                    type: array
                    items:
                      type: object
                      properties: { sha256: { type: string }, size: { type: integer }, path: { type: string }, committed_at: { type: integer } }
                  logical_bytes: { type: integer }
                  freed_bytes: { type: [integer, "null"], description: Only a dry run has it. }
                  freed_is_upper_bound: { type: boolean }
                  uncommitted_files: { type: integer, description: Those that no commit names and that it was not asked to take. }
                  uncommitted_bytes: { type: integer }
        default: { $ref: "#/components/responses/Error" }
  /api/prune-rule/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string }, example: models/ada/llama }
    get:
      summary: A repository's standing rule
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Retention" }] } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      summary: Set it
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Retention" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Retention" } } }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Remove it
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/undelete/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string }, example: models/ada/llama }
    get:
      summary: When a repository was deleted, or else its purged files that can be brought back
      parameters:
        - { name: within_seconds, in: query, description: Also list as `lost` the files that went so recently and cannot come back, schema: { type: integer } }
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                properties:
                  deleted_at: { type: [integer, "null"] }
                  files:
                    type: array
                    items:
                      type: object
                      properties: { sha256: { type: string }, size: { type: integer }, path: { type: [string, "null"] }, purged_at: { type: integer }, is_blocked: { type: boolean } }
                  lost: { type: array, items: { type: object, properties: { sha256: { type: string }, path: { type: [string, "null"] } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Bring back these files, or without `files` the repository
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { files: { type: array, maxItems: 50, items: { type: string } }, give_up: { type: boolean } } } } }
      responses:
        "200":
          description: Done. A repository's blocked files stay behind, and with `give_up` its lost ones
          content: { application/json: { schema: { type: object, properties: { blocked: { type: array, items: { type: string } }, lost: { type: array, items: { type: object, properties: { sha256: { type: string }, path: { type: [string, "null"] } } } }, is_unverified: { type: boolean }, doubted_tokens: { type: array, items: { type: string } } } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/usage:
    get:
      summary: Every account that has a repository, largest first. In a large store it is from this node's last count
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Usage" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/usage/{account}:
    parameters:
      - { name: account, in: path, required: true, schema: { type: string } }
    get:
      summary: Count an account's repositories now, largest first
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                properties:
                  account: { type: string }
                  limit_bytes: { type: [integer, "null"] }
                  used_bytes: { type: integer }
                  repositories:
                    type: array
                    items: { type: object, properties: { name: { type: string }, files: { type: integer }, used_bytes: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /api/quotas:
    get:
      summary: List the quotas, each with an estimate of its use
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Usage" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/quotas/{account}:
    parameters:
      - { name: account, in: path, required: true, schema: { type: string } }
    get:
      summary: Count what an account stores now, whether or not it has a quota
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Usage" } } }
        default: { $ref: "#/components/responses/Error" }
    put:
      summary: Set an account's quota
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, required: [limit_bytes], properties: { limit_bytes: { type: integer } } } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
    delete:
      summary: Remove an account's quota
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/cells:
    get:
      summary: The cells' states and weights, the number of copies, and how far any copying has come
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Cells" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Change them. The workers do any copying afterwards
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [order]
              properties:
                order: { type: string, enum: [add, weight, drain, activate, retire, copies, rate] }
                cell: { type: integer, description: "For weight, drain, activate and retire." }
                weight: { type: integer, description: For add and weight. }
                settings: { type: object, description: "For add: the keys of a [[cells]] section." }
                give_up: { type: boolean, description: For retire. }
                count: { type: integer, description: "For copies: 1 or 2." }
                lost_after_seconds: { type: [integer, "null"], description: For copies. }
                bytes_per_second: { type: integer, description: For rate. }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Cells" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/disks:
    get:
      summary: The store's own disks, and how many volumes are short of copies. A store may have none
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Disks" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Drain some, activate them again, or give them up. The disks do any copying afterwards
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [order, disks]
              properties:
                order: { type: string, enum: [drain, activate, give_up] }
                disks: { type: array, items: { type: string }, description: "Ids of disks, or names of machines." }
                lose_data: { type: boolean, description: For give_up. }
      responses:
        "200":
          description: The ids of the disks that the order named
          content:
            application/json:
              schema: { type: object, properties: { disks: { type: array, items: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/etcd/groups:
    get:
      summary: The etcd groups, and how many partitions are still to move. An embedded store has none
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/EtcdGroups" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Add a newly founded group. A worker moves its share there afterwards
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [urls]
              properties:
                urls: { type: array, items: { type: string }, description: The client URLs of its three members. }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/EtcdGroups" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/etcd/groups/{number}:
    parameters:
      - { name: number, in: path, required: true, schema: { type: integer } }
    delete:
      summary: Retire a group. A worker empties it afterwards
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/EtcdGroups" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/collection:
    get:
      summary: How collection is going
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/CollectionStatus" } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Run one collection; closing the connection stops it
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewCollection" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/CollectionReport" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/check:
    post:
      summary: Find every file that is not whole; closing the connection stops it
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewCheck" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/CheckReport" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/scrub:
    get:
      summary: How the scrub is going
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/ScrubStatus" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/pace/{job}:
    parameters:
      - { name: job, in: path, required: true, schema: { type: string } }
    post:
      summary: Pause, resume or limit the job `collection` or `scrub`
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Pace" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Pace" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/hints/rebuild:
    post:
      summary: Write all hints for deduplication anew
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/RebuiltHints" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration:
    get:
      summary: The whole migration; without a legacy hub, every migration route answers 400
      parameters:
        - { name: account, in: query, schema: { type: string } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/MigrationStatus" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/repositories/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    get:
      summary: The migration of the repository KIND/OWNER/NAME
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/RepositoryStatus" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/remaining:
    get:
      summary: Whether work is left for these names, separated by commas, or for any
      parameters:
        - { name: accounts, in: query, schema: { type: string } }
        - { name: repositories, in: query, schema: { type: string } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: string, enum: [not_started, work, blocked, nothing] } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/plan:
    post:
      summary: Estimate a migration, changing nothing
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/PlanRequest" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { $ref: "#/components/schemas/Plan" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/start:
    post:
      summary: Begin, or add to what has been begun
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Start" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/pause:
    post:
      summary: Stop copying and switching
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/resume:
    post:
      summary: Go on after a pause
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/rate:
    post:
      summary: Change the limit
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Rate" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/request-rate:
    post:
      summary: Change the limit on requests to the legacy hub
      requestBody:
        required: true
        content: { application/json: { schema: { type: object, properties: { requests_per_second: { type: [integer, "null"], minimum: 1 } } } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/waivers:
    post:
      summary: Waive a reason that blocks a switch or fails a verification, or take a waiver back
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Waiver" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/set-aside:
    get:
      summary: List the repositories that the legacy hub had and now denies
      responses:
        "200":
          description: Each of them
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/SetAside" } } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/drop:
    post:
      summary: Give up our copy of a repository that is set aside
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Dropped" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/salvage:
    post:
      summary: Serve our copy of a repository that the legacy hub has lost
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Salvage" } } }
      responses:
        "200":
          description: What the copy lacks
          content: { application/json: { schema: { $ref: "#/components/schemas/Salvaged" } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/recover:
    post:
      summary: Make the repository into which verification will copy a shadowed legacy repository
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Recover" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/grants/{name}:
    parameters:
      - { name: name, in: path, required: true, schema: { type: string } }
    get:
      summary: List the legacy tokens that act for the owner of a salvaged or recovered repository, with their grants
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Candidate" } } } }
        default: { $ref: "#/components/responses/Error" }
    post:
      summary: Change some of those grants
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/NewGrants" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/attach:
    post:
      summary: State the address of the store's legacy hub
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Attach" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/detach:
    post:
      summary: Let nodes serve without a legacy hub
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Detach" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/verifications:
    post:
      summary: Begin a round of verification, and give its number
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/VerifyRequest" } } }
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/verifications/{round}:
    parameters:
      - { name: round, in: path, required: true, schema: { type: integer } }
    get:
      summary: A round's outcome; null while it runs
      responses:
        "200":
          description: Done
          content: { application/json: { schema: { oneOf: [{ $ref: "#/components/schemas/Verification" }, { type: "null" }] } } }
        default: { $ref: "#/components/responses/Error" }
  /api/migration/tokens:
    post:
      summary: Import tokens of the legacy hub
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/ImportedTokens" } } }
      responses:
        "200": { description: Done }
        default: { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      summary: This node's metrics, as OpenMetrics text; it needs a token only if one was set for it
      security: [{}, { operator: [] }]
      responses:
        "200": { description: "Done" }
  /health/live:
    get:
      summary: Whether the process answers
      security: []
      responses:
        "200": { description: "Yes" }
  /health/ready:
    get:
      summary: Whether this node should be sent requests
      security: []
      responses:
        "200": { description: "Yes" }
        "503": { description: "No, with the reason as text" }
  /health/cluster:
    get:
      summary: Whether every partition and cell answers, and the legacy hub if the store needs one
      security: []
      responses:
        "200": { description: "Yes" }
        "503": { description: "No, with the reason as text" }
  /health/removable:
    get:
      summary: Whether another live node has each of this one's roles
      security: []
      responses:
        "200": { description: "Yes" }
        "503": { description: "No, with the reason as text" }

components:
  securitySchemes:
    operator: { type: http, scheme: bearer, description: The value of TESSERA_ADMIN_TOKEN. }
  responses:
    Error:
      description: Not done. X-Request-Id finds the request in the node's log.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
  schemas:
    DeletionCap:
      description: The most that one collection deletes.
      oneOf:
        - { type: string, enum: [proportional, unlimited] }
        - { type: object, required: [bytes], properties: { bytes: { type: integer } } }
    Error:
      description: What went wrong, and by its kind what to do next.
      type: object
      properties:
        kind: { type: string, enum: [retry, conflict, not_found, denied, invalid, full, corrupt, internal] }
        error: { type: string }
    Repositories:
      description: Repositories by state.
      type: object
      properties:
        legacy: { type: integer }
        converting: { type: integer }
        switched: { type: integer }
    Census:
      description: The whole store's totals. reference/commands.md defines them.
      type: object
      properties:
        counted_at: { type: integer }
        estimated: { type: boolean }
        files: { type: integer }
        logical_bytes: { type: integer }
        distinct_bytes: { type: integer }
        stored_bytes: { type: integer }
        condemned_bytes: { type: integer }
        packs: { type: integer }
        damaged_packs: { type: integer }
        one_copy_bytes: { type: integer }
        cell_bytes: { type: array, items: { type: integer } }
        repositories: { $ref: "#/components/schemas/Repositories" }
    Status:
      description: A Census, with the nodes and what is wrong with either engine.
      type: object
      properties:
        counted_at: { type: integer }
        estimated: { type: boolean }
        files: { type: integer }
        logical_bytes: { type: integer }
        distinct_bytes: { type: integer }
        stored_bytes: { type: integer }
        condemned_bytes: { type: integer }
        packs: { type: integer }
        damaged_packs: { type: integer }
        one_copy_bytes: { type: integer }
        cell_bytes: { type: array, items: { type: integer } }
        repositories: { $ref: "#/components/schemas/Repositories" }
        one_copy_log_entries: { type: integer }
        disks: { oneOf: [{ type: "null" }, { $ref: "#/components/schemas/Disks" }] }
        format_level: { type: integer }
        backups: { $ref: "#/components/schemas/Backups" }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        problems: { type: array, items: { type: string } }
    Backups:
      description: How scheduled backups of the metadata are going.
      type: object
      properties:
        newest:
          type: [object, "null"]
          properties:
            id: { type: string }
            cell: { type: integer }
            date: { type: integer }
            records: { type: integer }
            bytes: { type: integer }
        error: { type: [string, "null"], description: Why the latest attempt failed. }
    Nodes:
      description: The part of a Status that needs no count.
      type: object
      properties:
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        groups: { type: array, items: { $ref: "#/components/schemas/GroupHealth" } }
        cells: { type: array, items: { $ref: "#/components/schemas/CellHealth" } }
        problems: { type: array, items: { type: string } }
    GroupHealth:
      description: One group of the metadata store, as this node has just found it.
      type: object
      properties:
        name: { type: string }
        seconds: { type: number, description: How long it took to answer or to fail. }
        problem: { type: [string, "null"] }
        partitions: { type: integer }
    CellHealth:
      description: One cell, as this node has just found it.
      type: object
      properties:
        name: { type: string }
        seconds: { type: number, description: How long it took to answer or to fail. }
        problem: { type: [string, "null"] }
        is_writable: { type: boolean }
    Node:
      description: A node, as of its last heartbeat.
      type: object
      properties:
        name: { type: string }
        version: { type: string }
        roles: { type: array, items: { type: string, enum: [gateway, worker] } }
        url: { type: [string, "null"] }
        direct_url: { type: [string, "null"] }
        overloaded: { type: boolean }
        unreached: { type: [array, "null"], items: { type: string } }
        objection: { type: [string, "null"] }
        format_level: { type: integer }
        has_disk_key: { type: boolean }
        disk_key_id: { type: [integer, "null"] }
        machine: { type: [string, "null"] }
        state: { type: string, enum: [live, draining, silent, unready] }
        started_at: { type: integer }
        seen_at: { type: integer }
        traffic: { $ref: "#/components/schemas/Sample" }
    Sample:
      description: What a node's clients did between two heartbeats.
      type: object
      properties:
        seconds: { type: number }
        requests: { type: integer }
        errors: { type: integer }
        sent_bytes: { type: integer }
        received_bytes: { type: integer }
        read_bytes: { type: integer }
        missed_bytes: { type: integer }
        open_requests: { type: integer }
        first_byte_buckets: { type: array, items: { type: integer } }
    SlowRequest:
      description: A read that has ended, by its X-Request-Id, and the seconds that it spent in each phase.
      type: object
      properties:
        id: { type: string }
        trips: { type: integer, description: The trips that it made to the metadata store in a row. }
        seconds:
          type: object
          properties:
            token: { type: number }
            seal: { type: number }
            file_check: { type: number }
            memo: { type: number }
            legacy: { type: number }
            table: { type: number }
            metadata: { type: number }
            peer: { type: number }
            object_store: { type: number }
            backoff: { type: number }
            admission: { type: number }
            other_request: { type: number }
            queue: { type: number }
            send: { type: number }
    Slow:
      description: Requests, the slowest first, and the gateways that did not answer.
      type: object
      properties:
        silent: { type: array, items: { type: string } }
        requests:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              node: { type: string }
              ended_at: { type: integer }
              route: { type: string }
              status: { type: [integer, "null"] }
              user: { type: [string, "null"] }
              repository: { type: [string, "null"] }
              total_seconds: { type: number }
              seconds: { $ref: "#/components/schemas/SlowRequest/properties/seconds" }
    Point:
      description: All nodes' traffic at one time.
      type: object
      properties:
        at: { type: integer }
        sent_bytes_per_second: { type: number }
        received_bytes_per_second: { type: number }
        read_bytes_per_second: { type: number }
        missed_bytes_per_second: { type: number }
        requests_per_second: { type: number }
        errors_per_second: { type: number }
        open_requests: { type: integer }
        median_first_byte_seconds: { type: [number, "null"] }
        p99_first_byte_seconds: { type: [number, "null"] }
    Estate:
      description: The last count, with up to 50 accounts and repositories, largest first.
      type: object
      properties:
        census: { $ref: "#/components/schemas/Census" }
        accounts: { type: array, items: { $ref: "#/components/schemas/AccountCensus" } }
        repositories: { type: array, items: { $ref: "#/components/schemas/RepositoryCensus" } }
    AccountCensus:
      description: One account's share of a count.
      type: object
      properties:
        name: { type: string }
        repositories: { type: integer }
        switched: { type: integer }
        logical_bytes: { type: integer }
    RepositoryCensus:
      description: One repository's share of a count.
      type: object
      properties:
        name: { type: string }
        authority: { type: string, enum: [legacy, sealed, switched] }
        files: { type: integer }
        logical_bytes: { type: integer }
    Version:
      description: A file. For evenly spaced places in it, `origins` gives the first listed file with those bytes.
      type: object
      properties:
        sha256: { type: string }
        path: { type: [string, "null"] }
        size: { type: integer }
        created_at: { type: integer }
        origins: { type: array, items: { type: integer } }
    Retention:
      description: What a prune keeps besides heads and tags. At least one must be given.
      type: object
      properties:
        keep_last: { type: [integer, "null"], minimum: 1 }
        keep_days: { type: [integer, "null"], minimum: 1 }
    Usage:
      description: The lengths of the distinct files of each of an account's repositories, and its quota.
      type: object
      properties:
        account: { type: string }
        limit_bytes: { type: [integer, "null"] }
        used_bytes: { type: integer }
        counted_at: { type: integer }
    EtcdGroups:
      type: object
      properties:
        groups:
          type: array
          items:
            type: object
            properties:
              number: { type: integer }
              urls: { type: array, items: { type: string } }
              state: { type: string, enum: [active, joining, retiring, retired] }
              partitions: { type: integer }
        partitions_to_move: { type: integer }
        done: { type: boolean }
        problem: { type: [string, "null"] }
    Cells:
      type: object
      properties:
        copies: { type: integer }
        lost_after_seconds: { type: integer }
        bytes_per_second: { type: integer }
        cells:
          type: array
          items:
            type: object
            properties:
              cell: { type: integer }
              state: { type: string, enum: [active, draining, retiring, retired] }
              weight: { type: integer }
              lost: { type: boolean }
        progress:
          description: The pass over all packs that the last change called for. It is over when every share is done.
          type: object
          properties:
            shares: { type: integer }
            done_shares: { type: integer }
            copied_bytes: { type: integer }
            problem: { type: [string, "null"] }
        waiting:
          description: The new or damaged packs that waited for a copy at the last look, and how long the oldest had.
          type: object
          properties:
            packs: { type: integer }
            bytes: { type: integer }
            seconds: { type: integer }
    Disks:
      description: Times are milliseconds since 1970. A copy counts if its holder is complete and answers.
      type: object
      properties:
        disks:
          type: array
          items:
            type: object
            properties:
              id: { type: string }
              machine: { type: string }
              zone: { type: string }
              address: { type: string }
              path: { type: string }
              state: { type: string, enum: [up, silent, replaced, draining, drained] }
              silent_since: { type: [integer, "null"] }
              total_bytes: { type: integer }
              free_bytes: { type: integer }
              volumes: { type: integer }
              is_place: { type: boolean, description: Whether it keeps the logs. }
        places: { type: integer, description: How many of the disks that keep the logs answer. }
        wanted_places: { type: integer }
        volumes: { type: integer }
        short_of_copies: { type: integer }
        one_copy: { type: integer }
        no_copy: { type: integer }
        moving: { type: integer }
        problem: { type: [string, "null"] }
        copied_bytes: { type: integer }
        damaged_copies: { type: integer }
        unmendable_copies: { type: integer }
        surveyed_at: { type: [integer, "null"] }
        scrubbed_until: { type: [integer, "null"] }
    AuditEntry:
      description: One action. It has no status while it runs, or if it was interrupted.
      type: object
      properties:
        at: { type: integer }
        actor: { type: string }
        token: { type: string }
        node: { type: string }
        action: { type: string }
        detail: { type: string }
        status: { type: [integer, "null"] }
    NewToken:
      description: A token to make. Each limit is OWNER or KIND/OWNER/NAME.
      type: object
      required: [user]
      properties:
        user: { type: string }
        read_only: { type: boolean }
        limits: { type: array, items: { type: string } }
        lifetime_seconds: { type: [integer, "null"] }
        new_user: { type: boolean }
        same_accounts: { type: boolean }
    KeyLimits:
      description: What an access key may not do.
      type: object
      properties:
        read_only: { type: boolean }
        buckets: { type: array, items: { type: string } }
        lifetime_seconds: { type: [integer, "null"] }
    NewKey:
      type: object
      required: [user]
      properties:
        user: { type: string }
        limits: { $ref: "#/components/schemas/KeyLimits" }
    IssuedKey:
      description: A new access key. Its secret is not shown again.
      type: object
      properties:
        access_key_id: { type: string }
        secret_access_key: { type: string }
    ListedKey:
      description: What is known of an access key.
      type: object
      properties:
        access_key_id: { type: string }
        user: { type: string }
        valid: { type: boolean }
        read_only: { type: boolean }
        buckets: { type: array, items: { type: string } }
        created_at: { type: integer }
        expires_at: { type: [integer, "null"] }
    IssuedToken:
      description: A new token. Its text cannot be had again.
      type: object
      properties:
        id: { type: string }
        user: { type: string }
        token: { type: string }
        shared_with_legacy: { type: boolean }
    ListedToken:
      description: What is known of a token. An adopted one was issued by the legacy hub.
      type: object
      properties:
        id: { type: string }
        user: { type: string }
        valid: { type: boolean }
        read_only: { type: boolean }
        limits: { type: array, items: { type: string } }
        adopted: { type: boolean }
        unknown_limits: { type: boolean }
        created_at: { type: integer }
        expires_at: { type: [integer, "null"] }
    Organisation:
      description: An account whose members act for it.
      type: object
      properties:
        name: { type: string }
        members: { type: array, items: { type: string } }
        readers: { type: array, items: { type: string } }
    NewCollection:
      description: What is left out comes from the node's settings, except the rate, which then has no limit.
      type: object
      properties:
        grace_seconds: { type: [number, "null"] }
        upload_timeout_seconds: { type: [number, "null"] }
        cap: { oneOf: [{ $ref: "#/components/schemas/DeletionCap" }, { type: "null" }] }
        bytes_per_second: { type: [integer, "null"] }
        dry_run: { type: boolean }
        resume: { type: boolean }
    CollectionReport:
      description: What a collection did.
      type: object
      properties:
        dry_run: { type: boolean }
        resumed: { type: boolean }
        seconds: { type: number }
        mark: { $ref: "#/components/schemas/MarkCost" }
        condemned_packs: { type: integer }
        condemned_bytes: { type: integer }
        swept_packs: { type: integer }
        compacted_packs: { type: integer }
        rewritten_bytes: { type: integer }
        strays: { type: integer }
        deleted_bytes: { type: integer }
        freed_bytes: { type: integer }
        versioned_bytes: { type: integer, description: What was deleted from buckets that keep old versions. }
        trash_bytes: { type: integer }
        skipped_cells: { type: array, items: { type: integer } }
        held_back_bytes: { type: integer }
        ended_uploads: { type: integer }
        open_uploads: { type: integer }
        cleared_repositories: { type: integer }
        dropped_hints: { type: integer }
        helped_stretches: { type: integer }
    MarkCost:
      description: The work of a collection's last mark.
      type: object
      properties:
        seconds: { type: number }
        references: { type: integer }
        manifests: { type: integer }
        manifest_bytes: { type: integer }
        runs: { type: integer }
        spills: { type: integer }
        helped_stretches: { type: integer }
    CollectionStatus:
      description: How collection is going.
      type: object
      properties:
        pace: { $ref: "#/components/schemas/Pace" }
        running: { type: array, items: { $ref: "#/components/schemas/RunningCollection" } }
        last_run: { oneOf: [{ $ref: "#/components/schemas/LastRun" }, { type: "null" }] }
    RunningCollection:
      description: A collection that is under way on any node, as of a second ago. Dry runs are left out.
      type: object
      properties:
        began_at: { type: integer }
        phase: { type: string, description: What it is doing. The words may change between releases. }
        phase_began_at: { type: integer }
        progress: { oneOf: [{ $ref: "#/components/schemas/PhaseProgress" }, { type: "null" }] }
    PhaseProgress:
      description: How much of a phase all workers together have finished.
      type: object
      properties:
        unit: { type: string }
        done: { type: integer }
        total: { type: [integer, "null"] }
    LastRun:
      description: The latest collection to have ended, and what stopped it if it did not finish.
      type: object
      properties:
        ended_at: { type: integer }
        report: { $ref: "#/components/schemas/CollectionReport" }
        error: { type: [string, "null"] }
    Pace:
      description: A job's pace. In a request, what is left out stays, and a rate of 0 restores each worker's setting.
      type: object
      properties:
        paused: { type: boolean }
        bytes_per_second: { type: [integer, "null"] }
    NewCheck:
      description: How deeply and how fast to check.
      type: object
      properties:
        read_data: { type: boolean }
        resume: { type: boolean }
        bytes_per_second: { type: [integer, "null"] }
    CheckReport:
      description: What a check found.
      type: object
      properties:
        packs: { type: integer }
        damaged_packs: { type: integer }
        recovered_packs: { type: integer }
        failed_copies: { type: integer }
        files: { type: integer }
        damage: { $ref: "#/components/schemas/Damage" }
        broken_refs: { type: array, items: { type: string } }
        resumed_from: { type: [integer, "null"] }
        may_lack_writes: { type: boolean }
        logs:
          type: object
          properties:
            mended: { type: integer }
            damaged: { type: array, items: { type: string } }
        lost_writes:
          type: [object, "null"]
          properties:
            noted: { type: integer }
            unknown_packs: { type: integer }
            unknown_bytes: { type: integer }
            objects: { type: array, items: { type: string } }
    ScrubStatus:
      description: The scrub's pace, and all known damage.
      type: object
      properties:
        pace: { $ref: "#/components/schemas/Pace" }
        damage: { $ref: "#/components/schemas/Damage" }
    Damage:
      description: How many files are not whole, and the first of them.
      type: object
      properties:
        count: { type: integer }
        files: { type: array, items: { $ref: "#/components/schemas/DamagedFile" } }
    DamagedFile:
      description: A file that is not whole, with one place where it was committed.
      type: object
      properties:
        repository: { type: string }
        sha256: { type: string }
        reference: { type: [string, "null"] }
        path: { type: [string, "null"] }
        problem: { type: string }
    RebuiltHints:
      description: How many files have their hints again.
      type: object
      properties:
        files: { type: integer }
    Selection:
      description: Accounts, and repositories as KIND/OWNER/NAME. Naming none means all.
      type: object
      properties:
        accounts: { type: array, items: { type: string } }
        repositories: { type: array, items: { type: string } }
    PlanRequest:
      description: A Selection, and the limit to assume.
      type: object
      properties:
        accounts: { type: array, items: { type: string } }
        repositories: { type: array, items: { type: string } }
        bytes_per_second: { type: [integer, "null"] }
    Plan:
      description: An estimate from a sample.
      type: object
      properties:
        repositories: { type: integer }
        sampled_repositories: { type: integer }
        files: { type: integer }
        bytes: { type: integer }
        sampled_bytes: { type: integer }
        only_there: { $ref: "#/components/schemas/OnlyThere" }
        stored_bytes: { type: integer }
        bytes_per_second: { type: integer }
        seconds: { type: integer }
        obstacles: { type: array, items: { type: string }, description: What would block a bucket's switch. }
        losses: { type: array, items: { $ref: "#/components/schemas/Loss" } }
        unseen: { type: array, items: { type: string }, description: What a legacy bucket may hold that its server does not show. }
    Loss:
      description: One kind of thing that a hub's users will lose, with the first 1,000 repositories that have it.
      type: object
      properties:
        kind: { type: string }
        consequence: { type: string }
        repositories: { type: integer }
        examples: { type: array, items: { type: string } }
    Start:
      description: A Selection, and whether to switch it or only to copy.
      type: object
      required: [goal]
      properties:
        accounts: { type: array, items: { type: string } }
        repositories: { type: array, items: { type: string } }
        goal: { type: string, enum: [convert, switch] }
    Rate:
      description: A limit for all workers together, or null for none.
      type: object
      properties:
        bytes_per_second: { type: [integer, "null"] }
    MigrationStatus:
      description: The whole migration.
      type: object
      properties:
        phase: { type: string, enum: [not_started, running, paused, idle, switched, verified] }
        counted_at: { type: integer }
        complete: { type: boolean }
        limit_bytes_per_second: { type: [integer, "null"] }
        limit_requests_per_second: { type: [integer, "null"] }
        only_there: { $ref: "#/components/schemas/OnlyThere" }
        bytes_per_second: { type: integer }
        seconds_left: { type: [integer, "null"] }
        repositories: { $ref: "#/components/schemas/Tally" }
        accounts: { type: array, items: { $ref: "#/components/schemas/AccountTally" } }
        blocked: { type: array, items: { $ref: "#/components/schemas/Blocked" } }
        is_of_buckets: { type: boolean }
        frozen_buckets: { type: array, items: { type: string } }
    Tally:
      description: Counts of repositories, and the bytes of those that have been sized.
      type: object
      properties:
        legacy: { type: integer }
        converting: { type: integer }
        converted: { type: integer }
        switched: { type: integer }
        blocked: { type: integer }
        sized: { type: integer }
        found_bytes: { type: integer }
        left_bytes: { type: integer }
    AccountTally:
      description: One account's Tally.
      type: object
      properties:
        account: { type: string }
        legacy: { type: integer }
        converting: { type: integer }
        converted: { type: integer }
        switched: { type: integer }
        blocked: { type: integer }
        sized: { type: integer }
        found_bytes: { type: integer }
        left_bytes: { type: integer }
    Blocked:
      description: A repository whose last attempt failed.
      type: object
      properties:
        repository: { type: string }
        problems: { type: array, items: { type: string } }
    RepositoryStatus:
      description: Who has authority over a repository, and what its switch waits for.
      type: object
      properties:
        repository: { type: string }
        authority: { type: string, enum: [legacy, tessera] }
        stage: { type: string, enum: [legacy, converting, converted, sealed, switched] }
        goal: { type: [string, "null"] }
        found_bytes: { type: [integer, "null"] }
        left_bytes: { type: integer }
        waiting_for: { type: array, items: { type: string } }
    Verification:
      description: The outcome of comparing with the legacy hub.
      type: object
      properties:
        passed: { type: boolean }
        legacy_can_be_turned_off: { type: boolean }
        repositories: { type: integer }
        commits: { type: integer }
        files: { type: integer }
        bytes: { type: integer }
        read_earlier:
          description: Those of the files for which this round relies on an earlier round's read.
          type: object
          properties:
            files: { type: integer }
            bytes: { type: integer }
            oldest: { type: [integer, "null"] }
        problems: { type: array, items: { $ref: "#/components/schemas/Finding" } }
        notes: { type: array, items: { $ref: "#/components/schemas/Finding" } }
        waived: { type: array, items: { $ref: "#/components/schemas/Finding" } }
        whole: { type: boolean }
        unswitched: { type: integer }
        keys: { type: [integer, "null"], description: How many keys of a legacy bucket were compared. }
        unseen: { type: array, items: { type: string }, description: What a legacy bucket may hold that its server does not show. }
        basis: { $ref: "#/components/schemas/Basis" }
        owners_without_tokens: { type: array, items: { type: string } }
        members_without_tokens: { type: array, items: { type: string }, description: Each is ORGANISATION/USER. }
        members_unknown: { type: array, items: { type: string }, description: The organisations whose members the legacy hub does not list. }
        only_there: { $ref: "#/components/schemas/OnlyThere" }
    OnlyThere:
      description: What people have reached through a gateway, and only the legacy hub serves.
      type: object
      properties:
        by_git: { type: array, items: { $ref: "#/components/schemas/Use" } }
        more_by_git: { type: boolean }
        routes: { type: array, items: { $ref: "#/components/schemas/Use" } }
    Use:
      description: A repository or a route, and when it was last used, to within an hour.
      type: object
      properties:
        what: { type: string }
        last: { type: integer }
    Finding:
      description: Something that verification found.
      type: object
      properties:
        repository: { type: string }
        message: { type: string }
    VerifyRequest:
      description: What to verify, and optionally the operator's own list of the legacy hub's repositories.
      type: object
      properties:
        accounts: { type: array, items: { type: string } }
        repositories: { type: array, items: { type: string } }
        inventory: { type: [array, "null"], items: { type: string } }
        reread_all: { type: boolean, description: Read every file even if the round cannot release the legacy hub. }
        trust_earlier_reads: { type: boolean, description: Release the legacy hub without reading again the files that earlier rounds have read. }
    Basis:
      description: Why a round concludes that it has seen all that the legacy hub holds.
      type: object
      properties:
        listed: { type: integer }
        listing_was_steady: { type: boolean }
        spaces_were_listed: { type: boolean }
        token_holder: { type: [string, "null"] }
        token_proved_on: { type: [string, "null"] }
        inventory: { type: [integer, "null"] }
    Attach:
      description: The legacy hub's URL, as nodes are given it.
      type: object
      required: [address]
      properties:
        address: { type: string }
    Detach:
      description: Whether to detach the legacy hub although verification has not passed.
      type: object
      properties:
        unverified: { type: boolean }
    Waiver:
      description: A reason as status and verification name it, and a repository or "*" for all.
      type: object
      required: [repository, reason]
      properties:
        repository: { type: string }
        reason: { type: string }
        withdraw: { type: boolean }
    SetAside:
      description: A repository that the legacy hub denies, and whose copy is kept.
      type: object
      required: [repository, legacy_id, since, cause]
      properties:
        repository: { type: string }
        legacy_id: { type: string }
        since: { type: integer }
        cause: { type: string, enum: [renamed, unconfirmed_deletion, before_the_start, unexplained] }
    Recover:
      type: object
      required: [repository, new_name]
      properties:
        repository: { type: string }
        new_name: { type: string }
        grants: { $ref: "#/components/schemas/Grants" }
    Grants:
      description: Legacy tokens, each written ID, ID:read or ID:none.
      type: array
      items: { type: string }
    NewGrants:
      type: object
      required: [grants]
      properties:
        grants: { $ref: "#/components/schemas/Grants" }
    Candidate:
      type: object
      required: [id, user, at_most, first_seen_at, unknown_limits, namesake]
      properties:
        id: { type: string }
        user: { type: string }
        at_most: { type: string, enum: [read, write] }
        granted: { type: [string, "null"] }
        first_seen_at: { type: integer }
        unknown_limits: { type: boolean }
        namesake: { type: boolean }
    Salvage:
      type: object
      required: [repository, legacy_id]
      properties:
        repository: { type: string }
        legacy_id: { type: string }
        grants: { $ref: "#/components/schemas/Grants" }
        accept_loss: { type: boolean }
        hub_is_gone: { type: boolean }
    Salvaged:
      type: object
      required: [has_history, lost_commits, stale_refs, lost_files]
      properties:
        has_history: { type: boolean }
        lost_commits: { type: integer }
        stale_refs: { type: integer }
        lost_files: { type: integer }
        may_lack_more: { type: boolean }
    Dropped:
      description: A repository that is set aside, by its name and its id on the legacy hub.
      type: object
      required: [repository, legacy_id]
      properties:
        repository: { type: string }
        legacy_id: { type: string }
        hub_is_gone: { type: boolean }
    ImportedTokens:
      description: Tokens of the legacy hub that should go on working.
      type: object
      required: [tokens]
      properties:
        tokens: { type: array, items: { $ref: "#/components/schemas/ImportedToken" } }
    ImportedToken:
      description: The SHA-256 of a token's text, and for whom it acts.
      type: object
      required: [sha256, user]
      properties:
        sha256: { type: string }
        user: { type: string }
        read_only: { type: boolean }
        organisations: { type: array, items: { type: string } }
        read_organisations: { type: array, items: { type: string } }
        limits: { type: array, items: { type: string } }
        same_accounts: { type: boolean }
