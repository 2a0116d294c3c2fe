package io.evenkeel.testing;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@code bin/evenkeel} as a person would. */
public final class Launcher {
  public record Outcome(int exit, String out, String err) {}

  private Launcher() {}

  public static Outcome run(Object... arguments) {
    return runWith(Map.of(), arguments);
  }

  /** Runs it with more environment variables, which the nodes that it starts inherit. */
  public static Outcome runWith(Map<String, String> environment, Object... arguments) {
    var command = new ArrayList<String>();
    command.add(Path.of("bin/evenkeel").toAbsolutePath().toString());
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    try {
      Path out = Files.createTempFile(Path.of("target"), "command", ".out");
      Path err = Files.createTempFile(Path.of("target"), "command", ".err");
      var builder =
          new ProcessBuilder(command).redirectOutput(out.toFile()).redirectError(err.toFile());
      builder.environment().put("EVENKEEL_NO_BUILD", "1");
      builder.environment().put("EVENKEEL_BRIEF", "1");
      builder.environment().putAll(environment);
      int exit = builder.start().onExit().join().exitValue();
      var outcome = new Outcome(exit, Files.readString(out), Files.readString(err));
      Files.delete(out);
      Files.delete(err);
      return outcome;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the output of a command that must succeed. */
  public static String succeed(Object... arguments) {
    Outcome outcome = run(arguments);
    if (outcome.exit() != 0) {
      throw new AssertionError(outcome.toString());
    }
    return outcome.out();
  }
}
