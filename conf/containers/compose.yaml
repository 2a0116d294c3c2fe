# A cluster on one machine, for trying and testing. See docs/containers.md.
name: evenkeel

x-node: &node
  image: evenkeel
  # The owner of cluster/, since only it may read the keys.
  user: "${EVENKEEL_USER:-1000:1000}"
  restart: unless-stopped
  stop_grace_period: 30s
  ulimits: {nofile: 65536}
x-settings: &settings ./cluster:/etc/evenkeel:ro
# Covers the authority's key and the passwords, which no node needs.
x-private: &private {type: tmpfs, target: /etc/evenkeel/private}

services:
  coordinator-0:
    <<: *node
    command: [coordinator, --name=coordinator-0, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              --tickets=/etc/evenkeel-tickets]
    volumes: [*settings, *private, "coordinator-0:/var/lib/evenkeel", "./tickets:/etc/evenkeel-tickets"]
  coordinator-1:
    <<: *node
    command: [coordinator, --name=coordinator-1, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              --tickets=/etc/evenkeel-tickets]
    volumes: [*settings, *private, "coordinator-1:/var/lib/evenkeel", "./tickets:/etc/evenkeel-tickets"]
  coordinator-2:
    <<: *node
    command: [coordinator, --name=coordinator-2, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              --tickets=/etc/evenkeel-tickets]
    volumes: [*settings, *private, "coordinator-2:/var/lib/evenkeel", "./tickets:/etc/evenkeel-tickets"]
  server-0:
    <<: *node
    command: [server, --name=server-0, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              "--address=server-0:9300", --machine=server-0]
    volumes: [*settings, *private, "server-0:/var/lib/evenkeel"]
  server-1:
    <<: *node
    command: [server, --name=server-1, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              "--address=server-1:9300", --machine=server-1]
    volumes: [*settings, *private, "server-1:/var/lib/evenkeel"]
  server-2:
    <<: *node
    command: [server, --name=server-2, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              "--address=server-2:9300", --machine=server-2]
    volumes: [*settings, *private, "server-2:/var/lib/evenkeel"]
  router-0:
    <<: *node
    command: [router, --name=router-0, --config=/etc/evenkeel, --data=/var/lib/evenkeel/data,
              "--address=router-0:9300", --http-port=9200]
    volumes: [*settings, *private, "router-0:/var/lib/evenkeel"]
    ports: ["127.0.0.1:9200:9200"]

volumes:
  coordinator-0:
  coordinator-1:
  coordinator-2:
  server-0:
  server-1:
  server-2:
  router-0:
