package io.evenkeel.tools.load;

import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;

/** Runs a command in this process, which spares a test the start of a JVM. */
final class InProcess {
  private InProcess() {}

  /** Throws what the command line would print before it exits with 1. */
  static Integer run(Callable<Integer> command, Object... arguments) throws Exception {
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .parseArgs(Stream.of(arguments).map(Objects::toString).toArray(String[]::new));
    return command.call();
  }
}
