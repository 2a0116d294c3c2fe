package io.evenkeel.cli;

import io.evenkeel.tools.bench.BenchCommand;
import io.evenkeel.tools.demo.DemoCommand;
import io.evenkeel.tools.load.ExportCommand;
import io.evenkeel.tools.load.LoadCommand;
import io.evenkeel.tools.simulate.SimulateCommand;
import io.evenkeel.tools.verify.VerifyCommand;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point. A failure ends as one sentence on standard error and a non-zero exit. */
@Command(
    name = "evenkeel",
    description = "A search index that keeps hot words level across servers.",
    mixinStandardHelpOptions = true,
    versionProvider = Main.Version.class,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpAutoWidth = true,
    synopsisSubcommandLabel = "COMMAND")
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          UpCommand.class,
          DownCommand.class,
          StopCommand.class,
          LoadCommand.class,
          SearchCommand.class,
          ExportCommand.class,
          SnapshotCommand.class,
          StatusCommand.class,
          PinCommand.class,
          DrainCommand.class,
          DeclareLostCommand.class,
          AcceptRollbackCommand.class,
          InitCommand.class,
          CertifyCommand.class,
          UserCommand.class,
          StartCommand.class,
          CoordinatorCommand.class,
          ServerCommand.class,
          RouterCommand.class,
          BenchCommand.class,
          VerifyCommand.class,
          SimulateCommand.class);

  private Main() {}

  public static void main(String[] args) {
    // A node that restarts may get another IP address. Java would keep the old one for 30 s.
    Security.setProperty("networkaddress.cache.ttl", "2");
    Security.setProperty("networkaddress.cache.negative.ttl", "2");
    Security.setProperty("networkaddress.cache.stale.ttl", "30");
    System.exit(commandLine(args).execute(args));
  }

  /** Builds only the command that the arguments name, so that a node starts without the rest. */
  static CommandLine commandLine(String... args) {
    List<Class<?>> named =
        COMMANDS.stream().filter(type -> args.length > 0 && nameOf(type).equals(args[0])).toList();
    var line = new CommandLine(new Main());
    (named.isEmpty() ? COMMANDS : named).forEach(line::addSubcommand);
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
      String version = Main.class.getPackage().getImplementationVersion();
      return new String[] {"Evenkeel " + Objects.requireNonNullElse(version, "(not packaged)")};
    }
  }
}
