# Build it in the unpacked release: docker build --file container/Dockerfile --tag hotshard:VERSION .
FROM eclipse-temurin:25-jdk
COPY bin /opt/hotshard/bin
COPY lib /opt/hotshard/lib
COPY scripts /opt/hotshard/scripts
RUN chmod -R a+rX /opt/hotshard && install --directory --owner 10001 --group 10001 --mode 700 /var/lib/hotshard
ENV PATH=/opt/hotshard/bin:$PATH
USER 10001:10001
EXPOSE 7400 7401
# The launcher replaces itself with the JVM, which therefore gets SIGTERM.
ENTRYPOINT ["hotshard"]
