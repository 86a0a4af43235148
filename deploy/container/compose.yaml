# A lab server. In this folder:
#
#   echo 'd /run/driftwood 0700 7470 7470' | sudo tee /etc/tmpfiles.d/driftwood.conf
#   sudo systemd-tmpfiles --create
#   docker compose run --rm driftwood join TOKEN --no-start
#   docker compose up -d
#   docker compose exec driftwood driftwood doctor
name: driftwood

services:
  driftwood:
    build:
      context: ../..
      dockerfile: deploy/container/Dockerfile
    # Behind the engine's NAT, the node could not be dialled, and would keep no copies.
    network_mode: host
    restart: unless-stopped
    environment:
      DRIFTWOOD_ALWAYS_ON: "true"
      DRIFTWOOD_STORE_SIZE: 100GiB
    volumes:
      # The credential and the copies. `docker compose down --volumes` erases them, so drain the node first.
      - home:/var/lib/driftwood
      # The run folder must outlast the container, and not the host's boot.
      - type: bind
        source: /run/driftwood
        target: /run/driftwood
    read_only: true
    tmpfs: [/tmp]
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]

volumes:
  home:
