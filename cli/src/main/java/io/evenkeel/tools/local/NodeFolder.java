package io.evenkeel.tools.local;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/**
 * A node's {@code pid}, {@code log} and {@code data}, and through them its process.
 *
 * <p>Pids are reused, so a process counts as this node only while its command line names this data
 * folder. No other process is ever signalled.
 */
public record NodeFolder(Path dir) {
  /** Longer than a router takes to finish its requests. */
  private static final Duration GRACE = Duration.ofSeconds(25);

  private static final String KEPT_STOPPED = "stopped";

  /** The folder of the node with this name, which need not exist yet. */
  public static NodeFolder of(Path parent, String name) {
    try {
      // One spelling per folder, whichever link or relative path led to it.
      return new NodeFolder(parent.toRealPath().resolve("nodes").resolve(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Every node that was ever started under a folder. */
  public static List<NodeFolder> allUnder(Path parent) {
    try (Stream<Path> nodes = Files.list(parent.resolve("nodes"))) {
      return nodes.sorted().map(node -> of(parent, node.getFileName().toString())).toList();
    } catch (IOException e) {
      throw new CommandException("No nodes were started in " + parent + ".", e);
    }
  }

  /** The nodes of these names, each of which must have been started under the folder. */
  public static List<NodeFolder> named(Path parent, List<String> names) {
    List<NodeFolder> all = allUnder(parent);
    List<String> known = all.stream().map(NodeFolder::name).toList();
    for (String name : names) {
      if (!known.contains(name)) {
        throw new CommandException(
            "There is no node %s in %s, only %s.".formatted(name, parent, String.join(" ", known)));
      }
    }
    return all.stream().filter(node -> names.contains(node.name())).toList();
  }

  /** Creates the folder, and keeps other processes from starting nodes in it until closed. */
  public static Closeable lockAllUnder(Path parent) throws IOException {
    Files.createDirectories(parent);
    var lock =
        FileChannel.open(
            parent.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    lock.lock();
    return lock;
  }

  /**
   * Stops routers first, since their last requests need the others, and a machine's coordinator
   * last, since its servers hand their groups over. Several coordinators stop with the servers: a
   * cluster that stops as a whole should evict none of them. Returns how many ran.
   */
  public static int stop(List<NodeFolder> nodes) {
    List<NodeFolder> running = nodes.stream().filter(NodeFolder::isRunning).toList();
    List<NodeFolder> coordinators = withRole("coordinator", running);
    stopTogether(withRole("router", running));
    if (coordinators.size() == 1) {
      stopTogether(running.stream().filter(node -> !coordinators.contains(node)).toList());
    }
    stopTogether(running);
    return running.size();
  }

  private static List<NodeFolder> withRole(String role, List<NodeFolder> nodes) {
    return nodes.stream().filter(node -> node.name().startsWith(role + "-")).toList();
  }

  /** Politely, and by force after a while. */
  private static void stopTogether(List<NodeFolder> nodes) {
    List<NodeFolder> running = nodes.stream().filter(NodeFolder::isRunning).toList();
    running.forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
    running.forEach(NodeFolder::resume);
    Wait.until(GRACE, () -> running.stream().noneMatch(NodeFolder::isRunning));
    running.forEach(NodeFolder::kill);
  }

  public String name() {
    return dir.getFileName().toString();
  }

  public Path data() {
    return dir.resolve("data");
  }

  public Path log() {
    return dir.resolve("log");
  }

  /** If this file exists, it holds JVM options for this node alone, which runs in this folder. */
  public Path jvmOptions() {
    return dir.resolve("jvm.options");
  }

  public Path pidFile() {
    return dir.resolve("pid");
  }

  /** Whether an operator wants it left alone when its folder's nodes are started. */
  public boolean isKeptStopped() {
    return Files.exists(dir.resolve(KEPT_STOPPED));
  }

  /** The mark is synced, since it must outlast the machine's next restart. */
  public void keepStopped(boolean kept) throws IOException {
    if (kept) {
      Files.writeString(dir.resolve(KEPT_STOPPED), "");
    } else {
      Files.deleteIfExists(dir.resolve(KEPT_STOPPED));
    }
    IOUtils.fsync(dir, /* isDir= */ true);
  }

  /** True also while it is paused. */
  public boolean isRunning() {
    return process().isPresent();
  }

  public Optional<ProcessHandle> process() {
    try {
      String pid = Files.readString(pidFile()).strip();
      return pid.matches("[0-9]{1,18}")
          ? ProcessHandle.of(Long.parseLong(pid)).filter(this::isThisNode)
          : Optional.empty();
    } catch (NoSuchFileException neverStarted) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL and waits for the process to end. */
  public void kill() {
    process().ifPresent(ProcessHandle::destroyForcibly);
    if (!Wait.until(GRACE, () -> !isRunning())) {
      throw new CommandException(name() + " is still running after SIGKILL.");
    }
  }

  /** Sends SIGTERM and waits for the process to end. */
  public void stop() {
    stop(List.of(this));
  }

  /** Sends SIGSTOP and waits for the process to freeze, which it needs a core for. */
  public void pause() {
    signal("STOP");
    if (!Wait.until(GRACE, () -> process().map(NodeFolder::isFrozen).orElse(true))) {
      throw new CommandException(name() + " is still running after SIGSTOP.");
    }
  }

  public void resume() {
    signal("CONT");
  }

  /** Whether a reply to {@code /_evenkeel/status} shows that this server holds nothing any more. */
  public boolean isGoneFrom(JsonNode status) {
    return status
        .path("servers")
        .valueStream()
        .filter(each -> each.path("name").asText().equals(name()))
        .allMatch(each -> each.path("state").asText().equals("gone"));
  }

  /** The argument by which the node's process is recognized. */
  String dataArgument() {
    return "--data=" + data();
  }

  private boolean isThisNode(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains(" " + dataArgument() + " ");
  }

  /** The first thread to stop has kept all the others from going on. */
  private static boolean isFrozen(ProcessHandle process) {
    try (var threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads) {
        if (Files.readString(thread.resolve("status"), ISO_8859_1).contains("State:\tT")) {
          return true;
        }
      }
      return false;
    } catch (IOException | DirectoryIteratorException threadEnded) {
      return false;
    }
  }

  private void signal(String name) {
    process().ifPresent(process -> signal(name, process.pid()));
  }

  private static void signal(String name, long pid) {
    try {
      // The shell's own kill, since small systems lack the program.
      new ProcessBuilder("sh", "-c", "kill -" + name + " " + pid).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
