package io.evenkeel.launch;

import io.evenkeel.runtime.Release;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/**
 * The commands of one module. A failure ends as one sentence on standard error and a non-zero exit.
 */
@Command(
    name = "evenkeel",
    description = "A search index that keeps hot words level across servers.",
    mixinStandardHelpOptions = true,
    versionProvider = Commands.Version.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    synopsisSubcommandLabel = "COMMAND")
public final class Commands {
  private final List<Class<?>> types;

  /** Takes picocli commands, in the order of the help. */
  public Commands(List<Class<?>> types) {
    this.types = types;
  }

  public Commands and(Commands more) {
    return new Commands(Stream.concat(types.stream(), more.types.stream()).toList());
  }

  /** Runs the command that the arguments name, and ends the process. */
  public void run(String... args) {
    // A node that restarts may get another IP address. Java would keep the old one for 30 s.
    Security.setProperty("networkaddress.cache.ttl", "2");
    Security.setProperty("networkaddress.cache.negative.ttl", "2");
    Security.setProperty("networkaddress.cache.stale.ttl", "30");
    System.exit(commandLine(args).execute(args));
  }

  /** Builds only the command that the arguments name, so that a node starts without the rest. */
  public CommandLine commandLine(String... args) {
    List<Class<?>> named =
        types.stream().filter(type -> args.length > 0 && nameOf(type).equals(args[0])).toList();
    var line = new CommandLine(this);
    (named.isEmpty() ? types : named).forEach(line::addSubcommand);
    return line.setExpandAtFiles(false)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((failure, _) -> refuse(failure))
        .setExecutionExceptionHandler((failure, command, _) -> fail(failure, command));
  }

  private static String nameOf(Class<?> type) {
    return type.getAnnotation(Command.class).name();
  }

  private static int refuse(ParameterException failure) {
    CommandLine command = failure.getCommandLine();
    if (command.getParent() == null && command.getParseResult().originalArgs().isEmpty()) {
      command.usage(command.getErr());
    } else {
      String name = command.getCommandSpec().qualifiedName();
      String problem = sentence(failure).replaceFirst("\\.$", "");
      command.getErr().println(problem + "; see '" + name + " --help'.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int fail(Exception failure, CommandLine command) {
    if (System.getenv("EVENKEEL_DEBUG") != null || isBug(failure)) {
      failure.printStackTrace(command.getErr());
    }
    command.getErr().println(sentence(failure));
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static boolean isBug(Exception failure) {
    return failure instanceof NullPointerException
        || failure instanceof ClassCastException
        || failure instanceof IndexOutOfBoundsException;
  }

  private static String sentence(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof UncheckedIOException
            || failure instanceof CompletionException
            || failure instanceof ExecutionException;
    if (wrapper && cause != null && Objects.equals(failure.getMessage(), cause.toString())) {
      return sentence(cause);
    }
    return switch (failure) {
      case NoSuchFileException e -> "There is no file " + e.getFile() + ".";
      case AccessDeniedException e -> "Permission to use " + e.getFile() + " is denied.";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"Evenkeel " + Release.NAME};
    }
  }
}
