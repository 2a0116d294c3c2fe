package io.evenkeel.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.certs.Authority;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.config.TlsFiles;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.NodeRequest;
import io.evenkeel.runtime.ThreadLoop;
import io.evenkeel.runtime.Wait;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RotationTest {
  @AutoClose private static final FreeAddresses ADDRESSES = new FreeAddresses();
  private static final Duration PATIENT = Duration.ofSeconds(20);

  record Ping() implements NodeRequest<Ping> {}

  @TempDir Path dir;

  @Test
  void aPeerWhoseAuthorityIsDroppedLosesItsOpenConnection() throws Exception {
    Authority old = Authority.create("c");
    Authority next = Authority.create("c");
    try (NettyNetwork renewed = open("renewed", next, List.of(old, next));
        NettyNetwork stale = open("stale", old, List.of(old, next));
        var loop = new ThreadLoop("calls")) {
      var heard = new AtomicBoolean();
      new Calls(renewed, loop)
          .serve(
              Ping.class,
              loop,
              ping -> {
                heard.set(true);
                return CompletableFuture.completedFuture(ping);
              });
      var calls = new Calls(stale, loop);
      BooleanSupplier getsThrough =
          () ->
              calls
                  .call(renewed.self(), new Ping(), PATIENT.dividedBy(4))
                  .handle((_, _) -> heard.getAndSet(false))
                  .join();
      assertThat(getsThrough.getAsBoolean()).isTrue();

      Authority.writeTrusted(dir.resolve("renewed-ca.pem"), List.of(next));

      assertThat(Wait.until(PATIENT, () -> !getsThrough.getAsBoolean())).isTrue();
    }
  }

  private NettyNetwork open(String name, Authority issuer, List<Authority> trusted)
      throws Exception {
    var files =
        new TlsFiles(
            dir.resolve(name + "-ca.pem"), dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
    Authority.writeTrusted(files.authority(), trusted);
    issuer.issueForNodes().write(files.certificate(), files.key());
    Address address = ADDRESSES.next();
    return NettyNetwork.open(
        Clusters.OURS, new NodeConfig(name, dir, address, address.host(), name, "zone", files));
  }
}
