package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.Lifetime;
import io.evenkeel.config.NodeConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.NativeFolder;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until it is signalled. A thread that fails ends the process. */
abstract class NodeCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(NodeCommand.class);

  @Option(names = "--config", required = true, description = "The folder that 'init' made.")
  private Path config = Path.of("");

  @Option(names = "--data", required = true, description = "The folder for this node's own files.")
  private Path data = Path.of("");

  @Option(names = "--name", required = true, description = "Unique, and kept across restarts.")
  private String name = "";

  @Option(names = "--bind", description = "The interface to listen on. Default: its address's.")
  private @Nullable String bind;

  private volatile boolean stopping;

  /** Starts the node and returns once it listens. */
  abstract AutoCloseable start(ClusterConfig cluster) throws Exception;

  @Override
  public final Integer call() throws Exception {
    Lifetime.obey();
    System.setErr(new LogLines(System.err));
    Thread.setDefaultUncaughtExceptionHandler(this::crash);
    String libraries = NativeFolder.temporaryOr(data).toString();
    System.getProperties().putIfAbsent("io.netty.native.workdir", libraries);
    System.getProperties().putIfAbsent("ZstdTempFolder", libraries);
    AutoCloseable node = start(settings().cluster());
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
    LOG.info("{}{} as process {}", name, StartLines.STARTED, ProcessHandle.current().pid());
    new CountDownLatch(1).await();
    return 0;
  }

  final String name() {
    return Location.label("--name", name);
  }

  final SettingsFolder settings() {
    return new SettingsFolder(config);
  }

  final NodeConfig node(Address address, String machine, String zone) {
    String bindHost = Objects.requireNonNullElse(bind, address.host());
    return new NodeConfig(
        name(), data, address, bindHost, machine, zone, settings().nodeTls(), config);
  }

  private void stop(AutoCloseable node) {
    stopping = true;
    LOG.info("{} is stopping", name);
    try {
      node.close();
    } catch (Exception e) {
      LOG.warn("{} did not close cleanly, and will recover as from a crash", name, e);
    }
  }

  private void crash(Thread thread, Throwable failure) {
    if (stopping) {
      LOG.debug("Thread {} failed while the node was stopping", thread.getName(), failure);
      return;
    }
    try {
      LOG.error("{} is exiting, because its thread {} failed", name, thread.getName(), failure);
    } finally {
      Runtime.getRuntime().halt(1);
    }
  }
}
