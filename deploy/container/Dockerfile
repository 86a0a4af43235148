# Build it from the repository's root: docker build -f deploy/container/Dockerfile -t driftwood .
FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY client client
COPY cmd cmd
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -ldflags=-s -o /image/usr/bin/driftwood ./cmd/driftwood \
	&& install -d -m 700 -o 7470 -g 7470 /image/var/lib/driftwood \
	&& install -d -m 1777 /image/tmp

FROM scratch
COPY --from=build /image /
USER 7470:7470
ENV PATH=/usr/bin HOME=/var/lib/driftwood DRIFTWOOD_HOME=/var/lib/driftwood DRIFTWOOD_RUN_DIR=/run/driftwood
VOLUME /var/lib/driftwood
EXPOSE 7471/udp 7471/tcp
ENTRYPOINT ["driftwood"]
CMD ["node"]
