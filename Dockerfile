# docker build --tag pgfanout .
FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd/pgfanout cmd/pgfanout
COPY internal internal
RUN CGO_ENABLED=0 go build -trimpath -o /pgfanout ./cmd/pgfanout

# A relay's restore_command needs a shell.
FROM debian:bookworm-slim
RUN useradd --system --uid 999 --user-group --create-home --home-dir /var/lib/pgfanout pgfanout
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /pgfanout /usr/local/bin/
USER pgfanout
# The directory of pgfanout.toml.
WORKDIR /etc/pgfanout
VOLUME /var/lib/pgfanout
ENTRYPOINT ["pgfanout"]
CMD ["up"]
