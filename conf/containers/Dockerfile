# From the folder that has the unpacked release archive, evenkeel/:
#
#   docker build -t evenkeel -f evenkeel/conf/containers/Dockerfile evenkeel
#
# Only these files are copied, so that no settings folder can end up in an image.
FROM eclipse-temurin:25-jdk
COPY LICENSE *.jar /opt/evenkeel/
COPY lib /opt/evenkeel/lib
COPY bin /opt/evenkeel/bin
COPY conf/jvm /opt/evenkeel/conf/jvm
# A new volume takes this folder's mode, and the nodes may be run as any user.
RUN install -d -m 1777 /var/lib/evenkeel
USER 1000:1000
EXPOSE 9200 9300 9400
ENTRYPOINT ["/opt/evenkeel/bin/evenkeel"]
