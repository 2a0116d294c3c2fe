package io.evenkeel.tools.load;

import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;

/** Progress bars on standard error: redrawn in a terminal, and a line now and then in a log. */
public final class Progress {
  private static final int WIDTH = 79;

  private Progress() {}

  static InputStream reading(String task, Path file) throws IOException {
    return reading(task, Files.newInputStream(file), Files.size(file));
  }

  static InputStream reading(String task, InputStream bytes, long size) {
    return ProgressBar.wrap(bytes, bar(task, size).setUnit(" KiB", 1024));
  }

  public static ProgressBarBuilder bar(String task, long total) {
    var bar =
        new ProgressBarBuilder()
            .setTaskName(task)
            .setInitialMax(total)
            .setStyle(ProgressBarStyle.ASCII);
    return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent()
        ? bar.setUpdateIntervalMillis(200)
        : bar.setUpdateIntervalMillis(10_000)
            .setConsumer(new DelegatingProgressBarConsumer(new LogLines(), WIDTH));
  }

  /** Leaves out the opening line and repeats, so that a short task leaves one line. */
  private static final class LogLines implements Consumer<String> {
    private String last = "";

    @Override
    public synchronized void accept(String line) {
      if (!last.isEmpty() && !line.equals(last)) {
        System.err.println(line);
      }
      last = line;
    }
  }
}
