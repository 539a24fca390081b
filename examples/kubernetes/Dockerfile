FROM debian:12-slim
COPY nereid /usr/bin/nereid
