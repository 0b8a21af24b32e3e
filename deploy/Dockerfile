# Built from the root of a checkout: docker build -f deploy/Dockerfile -t tamberlane .
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN mvn -B -q -pl cli -am -Dmaven.test.skip package \
  && mkdir /opt/tamberlane \
  && tar -xzf cli/target/tamberlane-server-*.tar.gz -C /opt/tamberlane --strip-components=1

# Any image with a JDK 25, bash and glibc will do.
FROM eclipse-temurin:25-jdk
COPY --from=build /opt/tamberlane /opt/tamberlane
# A platform that picks the user puts it in group 0.
RUN install -d -o 10001 -g 0 -m 770 /var/lib/tamberlane
ENV PATH=/opt/tamberlane/bin:$PATH
USER 10001:0
VOLUME /var/lib/tamberlane
ENTRYPOINT ["tamberlane"]
CMD ["--help"]
