# In the unpacked archive: docker build --file deploy/Dockerfile --tag surety .
FROM eclipse-temurin:25
# Not the whole directory, in which the deployment guide creates tokens and keys.
COPY bin /opt/surety/bin
COPY lib /opt/surety/lib
COPY examples/*.jar /opt/surety/examples/
COPY README.md *.jar /opt/surety/
ENV SURETY_CACHE_DIR=/opt/surety/cache
RUN /opt/surety/bin/surety node --prepare && /opt/surety/bin/surety worker --prepare && chmod -R a+rX /opt/surety
USER 1000:1000
ENTRYPOINT ["/opt/surety/bin/surety"]
