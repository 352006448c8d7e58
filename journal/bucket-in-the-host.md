# Telling a bucket in the host from a site's own name

`PUT /app/model.bin` at `backup.s3.test` is a write to `backup` or to `app`. Its bytes and its signature of version 4 are the same either way. A client can put the bucket before the endpoint's name, with dots in it, in any case, with a region in between, or use an alias that is the bucket's name alone.
And `gitea.example.com` may well be a site's own name, with a bucket `gitea`.

| Option | Outcome |
|---|---|
| Serve the host's bucket whenever one of that name exists | To make a bucket would send a site's requests to other keys. |
| Refuse every name that the operator has not given | It is the only exact rule. It stops a site that uses a name and has not given it. [Chosen since](bugs/unknown_host_writes_to_another_bucket.md). |
| Refuse if the host begins with any bucket's name | Any user could stop a site at `storage.example.com`, by making the bucket `storage`. |
| Go by the path if it names the same bucket as the host | Fewer sites need the setting. But a PUT of `uploads/x` to the bucket `uploads` would overwrite `x`. |
| Learn a name from requests that only one style can make | It needs shared state, and a new node would guess until then. |
| **Serve under given domains, and otherwise refuse if the host may name a bucket of the requester's user** | Chosen for 0.4, as the rest of this page describes. |

The refusal names both settings that would end it. An address, a name without a dot and the node's own URLs need none. The lookup is not cached, since a bucket's first write follows its making at once.

Without `--s3-domain`, one case stays: a host that names a bucket which its user has never had is taken for the site's name. Such a client fails on every key that does not begin with another of that user's buckets.

A hosted key can be `health/ready`, which the load balancer's probe would answer. So a signed request passes those routes.
