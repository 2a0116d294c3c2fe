package io.evenkeel.tools.verify;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.verify.history.Event.Fault;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Check recorded histories, and merge their results.")
final class CheckCommand implements Callable<Integer> {
  private static final Pattern LINE = Pattern.compile("(\\d{1,12}) (\\d{1,12}) (.+)");

  @Parameters(paramLabel = "HISTORY", arity = "1..*", description = "Files that 'verify' wrote.")
  private List<Path> histories = List.of();

  @Option(
      names = "--fault-log",
      paramLabel = "FILE",
      description = "Faults that came from outside: lines of START END NAME, in Unix seconds.")
  private @Nullable Path faultLog;

  @Override
  public Integer call() throws IOException {
    List<String> lines = faultLog == null ? List.of() : Files.readAllLines(faultLog);
    List<Fault> faults = lines.stream().map(CheckCommand::fault).toList();
    return HistoryReport.print(
        histories, faults, new PrintWriter(System.out, true, Charset.defaultCharset()));
  }

  private static Fault fault(String line) {
    Matcher parts = LINE.matcher(line);
    if (!parts.matches()) {
      throw new CommandException("Each line of the fault log must be START END NAME.");
    }
    long start = Long.parseLong(parts.group(1)) * 1_000_000;
    long end = Long.parseLong(parts.group(2)) * 1_000_000;
    return new Fault(start, end, parts.group(3), "");
  }
}
