package io.evenkeel.snapshot.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.evenkeel.runtime.ApiException;
import io.evenkeel.snapshot.SideBySide;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlobsTest {
  @TempDir Path dir;

  @Test
  void aFolderKeepsFiles() {
    keepsFiles(new FolderBlobs(dir));
  }

  @Test
  void anEarlierReleaseCanVerifyAFolderThatItHasNotFounded() throws IOException {
    var blobs = new FolderBlobs(dir);
    Files.write(dir.resolve("verify-1"), new byte[1]);

    blobs.requireShared("verify-1");
    assertThat(blobs.isFounded()).isFalse();
    assertThatThrownBy(() -> blobs.read("absent")).hasMessageContaining("mounted");
  }

  @Test
  void aBucketKeepsFilesAndListsPastOnePage() throws IOException {
    try (var s3 = new S3Server(dir)) {
      keepsFiles(s3.blobs("some/path/"));
      Blobs many = s3.blobs("");
      SideBySide.each(
          IntStream.range(0, 1010).boxed().toList(), 16, i -> many.write("many/" + i, new byte[1]));
      assertThat(many.list("many/")).hasSize(1010);
    }
  }

  @Test
  void aListingThatIsCutShortIsAskedForAgain() throws IOException {
    byte[] listing =
        "<ListBucketResult><Contents><Key>a/b</Key><Size>4</Size></Contents></ListBucketResult>"
            .getBytes(StandardCharsets.UTF_8);
    var asked = new AtomicInteger();
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, listing.length);
            exchange
                .getResponseBody()
                .write(
                    listing, 0, asked.incrementAndGet() == 1 ? listing.length / 2 : listing.length);
            exchange.getResponseBody().flush();
          }
        });
    server.start();
    try {
      var account =
          new Storage.S3Account(
              "http://127.0.0.1:" + server.getAddress().getPort(),
              "eu-west-1",
              "key",
              "secret",
              true);
      assertThat(new S3Blobs(account, "backups", "").list("a/")).isEqualTo(Map.of("a/b", 4L));
    } finally {
      server.stop(0);
    }
  }

  private static void keepsFiles(Blobs blobs) {
    blobs.found();
    String name = "a/b/caf%C3%A9+1.0";
    blobs.write(name, new byte[] {1, 2, 3, 4});
    blobs.write("ab/c", new byte[1]);

    assertThat(blobs.list("a/")).isEqualTo(Map.of(name, 4L));
    assertThat(blobs.read(name)).containsExactly(1, 2, 3, 4);
    assertThat(blobs.read(name, 1, 2)).containsExactly(2, 3);
    assertThat(blobs.read(name, 3, 9)).containsExactly(4);
    assertThat(blobs.read(name, 7, 2)).isEmpty();
    blobs.delete(name);
    blobs.delete(name);
    assertThat(blobs.read(name)).isNull();
    assertThat(blobs.read(name, 0, 1)).isNull();
    assertThat(blobs.list("a/")).isEmpty();
  }

  @Test
  void aLocationMustBeUnderAnAllowedFolder() throws IOException {
    Path other = Files.createDirectories(dir.resolve("snapshots-other")).toRealPath();
    Files.createSymbolicLink(
        Files.createDirectories(dir.resolve("snapshots")).resolve("link"), other);
    assertThat(folder("nightly"))
        .isEqualTo(new FolderBlobs(dir.toRealPath().resolve("snapshots/nightly")));
    for (String outside : List.of("..", "a/../../b", "link/new", other.toString())) {
      assertThatThrownBy(() -> folder(outside)).hasMessageContaining("is not under");
    }

    Files.writeString(dir.resolve(Storage.FILE), "{\"folders\": [\"" + other + "\"]}");
    assertThat(folder(other + "/a")).isEqualTo(new FolderBlobs(other.resolve("a")));
  }

  @ParameterizedTest
  @CsvSource({
    "dangling, is a link that leads nowhere",
    "dangling/a, is a link that leads nowhere",
    "outward, is a link that leads nowhere",
    "loop, is a link that leads nowhere",
    "plain, is not a folder",
    "plain/a, is not a folder",
    "LONG, cannot read"
  })
  void aLocationThatCannotBeAFolderIsA400ThatSaysWhy(String location, String why)
      throws IOException {
    Path allowed = Files.createDirectories(dir.resolve("snapshots"));
    Files.createSymbolicLink(allowed.resolve("dangling"), Path.of("absent"));
    Files.createSymbolicLink(allowed.resolve("outward"), dir.resolve("absent"));
    Files.createSymbolicLink(allowed.resolve("loop"), Path.of("loop"));
    Files.createFile(allowed.resolve("plain"));
    assertRefused(location.replace("LONG", "a".repeat(300)), why);
  }

  @Test
  void aDanglingLinkDoesNotPassForAbsentSettings() throws IOException {
    Files.createSymbolicLink(dir.resolve(Storage.FILE), Path.of("absent"));
    assertRefused("a", Storage.FILE);
  }

  private void assertRefused(String location, String why) {
    assertThatThrownBy(
            () -> new Storage(dir).check(new Repository("r", "fs", Map.of("location", location))))
        .hasMessageContaining(why)
        .isInstanceOfSatisfying(ApiException.class, e -> assertThat(e.status()).isEqualTo(400));
  }

  @Test
  void aBrokenFileOfKeysIsNotQuoted() throws IOException {
    Files.writeString(
        dir.resolve(Storage.FILE), "{\"s3\": {\"default\": {\"secret_key\": hunter2}}}");
    assertThatThrownBy(() -> folder("a"))
        .hasMessageContaining("is not valid JSON")
        .hasMessageNotContaining("hunter2")
        .hasNoCause();
  }

  private Blobs folder(String location) {
    return new Storage(dir).allowed(new Repository("r", "fs", Map.of("location", location)));
  }

  @Test
  void aWriteOutlastsTheSweepingOfItsDraft() {
    var blobs = new FolderBlobs(dir);
    blobs.found();
    var sweeps =
        CompletableFuture.runAsync(
            () -> {
              for (int swept = 0; swept < 20; ) {
                for (String name : blobs.list("a/").keySet()) {
                  swept += !name.equals("a/b") && dir.resolve(name).toFile().delete() ? 1 : 0;
                }
              }
            });
    while (!sweeps.isDone()) {
      blobs.write("a/b", new byte[1 << 16]);
      assertThat(blobs.read("a/b")).hasSize(1 << 16);
    }
    sweeps.join();
  }
}
