package io.evenkeel.snapshot.blob;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.ApiException;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.local.PortBlock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** MinIO on the loopback interface, with one bucket. It needs {@code minio} on the PATH. */
public final class S3Server implements AutoCloseable {
  public static final String BUCKET = "backups";
  public static final String ACCESS_KEY = "test-access-key";
  public static final String SECRET_KEY = "test-secret-key";

  private final PortBlock ports = PortBlock.claim();
  private final Process process;

  public S3Server(Path dir) throws IOException {
    var builder =
        new ProcessBuilder(
            "minio",
            "server",
            "--quiet",
            "--address",
            "127.0.0.1:" + ports.port(),
            "--certs-dir",
            dir.resolve("certs").toString(),
            dir.resolve("data").toString());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    Files.createDirectories(dir.resolve("data").resolve(BUCKET));
    process = builder.redirectErrorStream(true).redirectOutput(dir.resolve("log").toFile()).start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    assertThat(Wait.until(Duration.ofMinutes(1), this::answers)).as("MinIO has started").isTrue();
  }

  private boolean answers() {
    try {
      return blobs("").list("none/").isEmpty();
    } catch (ApiException starting) {
      return false;
    }
  }

  Blobs blobs(String prefix) {
    return new S3Blobs(
        new Storage.S3Account(endpoint(), "us-east-1", ACCESS_KEY, SECRET_KEY, true),
        BUCKET,
        prefix);
  }

  private String endpoint() {
    return "http://127.0.0.1:" + ports.port();
  }

  /** Lets the nodes with that settings folder reach it, with that key. */
  public void allow(Path settings, String secretKey) throws IOException {
    DurableFiles.replace(
        settings.resolve(Storage.FILE),
        """
        {"s3": {"default": {"endpoint": "%s", "region": "us-east-1", "path_style_access": true,
          "access_key": "%s", "secret_key": "%s"}}}"""
            .formatted(endpoint(), ACCESS_KEY, secretKey));
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    ports.close();
  }
}
