# docs/operators/operations.md#running-a-host says how to run this image.
FROM rust:1.95.0-bookworm AS build
WORKDIR /source
COPY . .
RUN tools/package --out /packages

FROM debian:bookworm-slim
RUN --mount=from=build,source=/packages,target=/packages \
    apt-get update && apt-get install --yes --no-install-recommends /packages/*.deb && rm -r /var/lib/apt/lists/* && \
    install -d -m 700 -o keelhaul -g keelhaul /var/lib/keelhaul
USER keelhaul
WORKDIR /var/lib/keelhaul
VOLUME /var/lib/keelhaul
ENTRYPOINT ["keelhaul"]
CMD ["demo"]
