# Traefik in front of Tessera's gateways. This is its static configuration, and names itself as the
# dynamic one too. docs/edge.md explains it.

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
    tessera:
      rule: PathPrefix(`/`)
      service: tessera
      tls: {}
  services:
    tessera:
      loadBalancer:
        servers:
          - url: http://gateway.internal:8080
        healthCheck:
          path: /health/ready
          interval: 2s

tls:
  stores:
    default:
      defaultCertificate:
        certFile: /etc/tessera/hub.pem
        keyFile: /etc/tessera/hub.key
