package io.evenkeel.tools.local;

import io.evenkeel.config.Lifetime;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.Wait;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;

/**
 * How to start one node in the background. It goes through {@code bin/evenkeel}, so that it gets
 * the same JVM options as a node started by hand.
 *
 * @param ports what it will listen on, checked first so that a clash gets a clear message
 * @param javaOptions its own, which the user's override
 */
public record NodeLaunch(
    NodeFolder folder, String role, List<String> options, List<Integer> ports, String javaOptions) {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration PORT_RELEASE = Duration.ofSeconds(3);

  public static NodeLaunch coordinator(NodeFolder folder, Address address) {
    return new NodeLaunch(folder, "coordinator", List.of(), List.of(address.port()), "");
  }

  /**
   * One of that many servers here. It searches on its part of the cores: with more threads than
   * cores, frames would take turns with each other, and with every other thread on the machine.
   */
  public static NodeLaunch server(
      NodeFolder folder, Address address, String machine, String zone, int servers) {
    int cores = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), servers);
    var options = List.of("--address=" + address, "--machine=" + machine, "--zone=" + zone);
    return new NodeLaunch(
        folder, "server", options, List.of(address.port()), "-Devenkeel.cores=" + cores + " ");
  }

  public static NodeLaunch router(NodeFolder folder, Address address, int httpPort) {
    var options = List.of("--address=" + address, "--http-port=" + httpPort);
    return new NodeLaunch(folder, "router", options, List.of(address.port(), httpPort), "");
  }

  public NodeLaunch with(List<String> more) {
    var all = Stream.concat(options.stream(), more.stream()).toList();
    return new NodeLaunch(folder, role, all, ports, javaOptions);
  }

  /** For a server or a coordinator. A router serves its metrics with everything else. */
  public NodeLaunch withMetricsPort(int port) {
    var all = Stream.concat(ports.stream(), Stream.of(port)).toList();
    return new NodeLaunch(folder, role, options, all, javaOptions)
        .with(List.of("--metrics-port=" + port));
  }

  /**
   * Starts those that are neither running nor kept stopped, a few per core at a time. Returns their
   * logs.
   */
  public static List<NodeLog> startAll(
      List<NodeLaunch> nodes, SettingsFolder settings, Lifetime lifetime) {
    int atOnce = 2 * Runtime.getRuntime().availableProcessors();
    List<NodeLaunch> stopped =
        nodes.stream()
            .filter(node -> !node.folder.isRunning() && !node.folder.isKeptStopped())
            .toList();
    stopped.forEach(node -> requireFree(node.ports));
    // Threads that the caller starts have its cores, and pass them on. Virtual ones would not.
    try (ExecutorService threads = Executors.newFixedThreadPool(atOnce)) {
      return stopped.stream()
          .map(node -> CompletableFuture.supplyAsync(() -> node.start(settings, lifetime), threads))
          .toList()
          .stream()
          .map(NodeLaunch::logOf)
          .toList();
    }
  }

  private static NodeLog logOf(CompletableFuture<NodeLog> starting) {
    try {
      return starting.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }

  private NodeLog start(SettingsFolder settings, Lifetime lifetime) {
    try {
      Files.createDirectories(folder.dir());
      File logFile = folder.log().toFile();
      var log = new NodeLog(folder, logFile.length());
      var builder =
          new ProcessBuilder(command(settings))
              .directory(folder.dir().toFile())
              .redirectInput(new File("/dev/null"))
              .redirectOutput(Redirect.appendTo(logFile))
              .redirectErrorStream(true);
      builder.environment().put("EVENKEEL_NO_BUILD", "1");
      builder.environment().merge("EVENKEEL_JAVA_OPTS", javaOptions, (users, own) -> own + users);
      if (Files.exists(folder.jvmOptions())) {
        String option = " @" + folder.jvmOptions().getFileName();
        builder.environment().merge("EVENKEEL_JAVA_OPTS", option, String::concat);
      }
      lifetime.applyTo(builder);
      Process process = builder.start();
      Files.writeString(folder.pidFile(), process.pid() + "\n");
      Wait.until(START_LIMIT, () -> !process.isAlive() || log.hasStarted());
      if (!process.isAlive() || !log.hasStarted()) {
        throw new CommandException(log.explain("did not start"));
      }
      return log;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> command(SettingsFolder settings) {
    var command = new ArrayList<String>();
    // A session of its own keeps the terminal's Ctrl-C and hang-up from the node.
    Stream.of("/usr/bin/setsid", "/bin/setsid")
        .filter(program -> Files.isExecutable(Path.of(program)))
        .findFirst()
        .ifPresent(command::add);
    Path home = Path.of(System.getProperty("evenkeel.home", "")).toAbsolutePath();
    command.addAll(List.of(home.resolve("bin/evenkeel").toString(), role, folder.dataArgument()));
    command.add("--config=" + settings.dir().toAbsolutePath());
    command.add("--name=" + folder.name());
    command.addAll(options);
    return command;
  }

  static void requireFree(List<Integer> ports) {
    for (int port : ports) {
      // A process that was just killed may hold its port for a moment more.
      if (!Wait.until(PORT_RELEASE, () -> isFree(port))) {
        throw new CommandException(
            "Port " + port + " is in use; free it or choose another --port.");
      }
    }
  }

  /** Whether nothing on the loopback interface, or on all interfaces, listens at a port. */
  static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (BindException taken) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
