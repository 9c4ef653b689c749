# In the unpacked archive: docker build --file deploy/Dockerfile --tag surety .
FROM eclipse-temurin:25
COPY . /opt/surety
ENV SURETY_CACHE_DIR=/opt/surety/cache
RUN /opt/surety/bin/surety node --prepare && /opt/surety/bin/surety worker --prepare && chmod -R a+rX /opt/surety
USER 1000:1000
ENTRYPOINT ["/opt/surety/bin/surety"]
