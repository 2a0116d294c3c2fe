package io.evenkeel.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.config.NodeConfig;
import io.evenkeel.net.Clusters;
import io.evenkeel.net.FreeAddresses;
import io.evenkeel.net.NettyNetwork;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ExitNotice;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExitWatcherTest {
  @AutoClose private static final FreeAddresses ADDRESSES = new FreeAddresses();

  private final Address address = ADDRESSES.next();
  private final BlockingQueue<ExitNotice> notices = new LinkedBlockingQueue<>();
  @AutoClose private NettyNetwork neighbour;

  @BeforeEach
  void listen() throws IOException {
    neighbour =
        NettyNetwork.open(
            Clusters.OURS,
            new NodeConfig("n", Path.of("unused"), address, address.host(), "m", "z", null));
    neighbour.listen(ExitNotice.class, Runnable::run, (_, notice) -> notices.add(notice));
  }

  static final class Watched {
    private Watched() {}

    public static void main(String[] args) throws InterruptedException {
      ExitWatcher watcher = ExitWatcher.start().orElseThrow();
      watcher.notifyOnExit(List.of(new Address(args[0], Integer.parseInt(args[1]))));
      System.out.println(watcher.secret());
      System.gc();
      Thread.sleep(120_000);
    }
  }

  @Test
  void theNoticeComesWhenTheProcessIsKilledAndNotWhileItRunsOrIsPaused() throws Exception {
    Process watched =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Watched.class.getName(),
                address.host(),
                Integer.toString(address.port()))
            .start();
    try {
      long secret = Long.parseLong(watched.inputReader().readLine());
      assertThat(notices.poll(2, TimeUnit.SECONDS)).isNull();
      new ProcessBuilder("bash", "-c", "kill -STOP " + watched.pid()).start().waitFor();
      assertThat(notices.poll(1, TimeUnit.SECONDS)).isNull();

      watched.destroyForcibly();

      assertThat(notices.poll(60, TimeUnit.SECONDS)).isEqualTo(new ExitNotice(secret));
    } finally {
      watched.destroyForcibly();
    }
  }

  @Test
  void whatOnlyBeginsLikeANoticeEndsItsConnectionAndIsDropped() throws IOException {
    try (var socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("EXIT is not a number".getBytes(US_ASCII));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(notices).isEmpty();
  }
}
