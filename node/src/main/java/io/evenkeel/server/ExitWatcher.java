package io.evenkeel.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.evenkeel.replication.ExitWatch;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.ExitNotice;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shell that reads a pipe from this process. Only the kernel closes that pipe, and only when no
 * thread here can run again. A second Java process would take seconds to start, or 50 MB to keep.
 * See journal/exit-notices.md.
 */
final class ExitWatcher implements ExitWatch, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ExitWatcher.class);

  /** Each line has the notice and its receivers. A supervisor's SIGTERM must not forestall it. */
  private static final String SCRIPT =
      """
      trap '' HUP INT TERM
      while read -r -a line; do last=("${line[@]}"); done
      for to in "${last[@]:1}"; do printf %s "${last[0]}" >"/dev/tcp/$to" & done
      for _ in {1..20}; do [ -n "$(jobs -rp)" ] || exit; sleep 0.05; done
      kill -KILL $(jobs -rp)
      """;

  private final long secret = new SecureRandom().nextLong();
  private final Process shell;

  /** A shell that has been paused lets its pipe fill up. */
  private final Executor writer = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  private ExitWatcher(Process shell) {
    this.shell = shell;
  }

  static Optional<ExitWatcher> start() {
    try {
      return Optional.of(new ExitWatcher(startShell()));
    } catch (IOException e) {
      LOG.warn("If this process dies, writes will wait for its leases to end: {}", e.toString());
      return Optional.empty();
    }
  }

  private static Process startShell() throws IOException {
    var shell =
        new ProcessBuilder("bash", "--norc", "-c", SCRIPT, "exit-watcher")
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.DISCARD);
    shell.environment().keySet().retainAll(List.of("PATH")); // TMOUT would end a read early.
    return shell.start();
  }

  @Override
  public long secret() {
    return secret;
  }

  @Override
  public void notifyOnExit(List<Address> neighbours) {
    String notice = ExitNotice.PREFIX + HexFormat.of().toHexDigits(secret);
    String line =
        neighbours.stream()
            .map(each -> " " + each.host() + "/" + each.port())
            .collect(joining("", notice, "\n"));
    writer.execute(() -> write(line));
  }

  private void write(String line) {
    try {
      shell.getOutputStream().write(line.getBytes(UTF_8));
      shell.getOutputStream().flush();
    } catch (IOException e) {
      LOG.debug("The exit watcher has gone", e);
    }
  }

  /** It sends nothing. */
  @Override
  public void close() {
    shell.toHandle().destroyForcibly();
  }
}
