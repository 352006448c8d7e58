# Traefik in front of Tessera's gateways. This is its static configuration, and names itself as the
# dynamic one too. docs/operate/proxies.md explains it.

entryPoints:
  hub:
    address: ":443"
    transport:
      respondingTimeouts:
        # By default Traefik cuts off any upload after a minute.
        readTimeout: 0s
    http:
      encodedCharacters:
        # A branch such as run/7 is written run%2F7, and a file's name may hold any of the others.
        allowEncodedSlash: true
        allowEncodedBackSlash: true
        allowEncodedPercent: true
        allowEncodedSemicolon: true
        allowEncodedQuestionMark: true
        allowEncodedHash: true

global:
  checkNewVersion: false

providers:
  file:
    filename: /etc/tessera/traefik.yaml

http:
  routers:
    reads:
      rule: Method(`GET`) || Method(`HEAD`)
      middlewares: [until-answered]
      service: tessera
      tls: {}
    writes:
      rule: PathPrefix(`/`)
      middlewares: [until-sent]
      service: tessera
      tls: {}
  middlewares:
    # Both go on for longer than the health check takes to notice a dead gateway.
    until-answered:
      retry: { attempts: 12, initialInterval: 200ms, status: ["502", "504"], maxRequestBodyBytes: 1024 }
    until-sent:
      retry: { attempts: 12, initialInterval: 200ms }
  services:
    # While an engine is away no gateway is ready, but each holds its requests. Traefik's own 503
    # would make huggingface_hub use its older, cached file.
    tessera:
      failover: { service: ready, fallback: all }
    ready:
      loadBalancer:
        servers: &gateways
          - url: http://gateway.internal:8080
        serversTransport: gateways
        healthCheck:
          path: /health/ready
          interval: 2s
    all:
      loadBalancer:
        servers: *gateways
        serversTransport: gateways
  serversTransports:
    gateways:
      # huggingface_hub uses its older, cached file after ten seconds.
      forwardingTimeouts: { dialTimeout: 2s }

tls:
  stores:
    default:
      defaultCertificate:
        certFile: /etc/tessera/hub.pem
        keyFile: /etc/tessera/hub.key
