package io.evenkeel.tools.demo;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;

/** The demo's output: headings with the time so far, and indented lines below them. */
final class Page {
  private final PrintWriter out;
  private final long startNanos = System.nanoTime();

  Page(PrintWriter out) {
    this.out = out;
  }

  void heading(String text) {
    Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
    out.printf(Locale.ROOT, "%n%d:%02d  %s%n", elapsed.toMinutes(), elapsed.toSecondsPart(), text);
    out.flush();
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  void say(String format, Object... values) {
    out.println(("      " + String.format(Locale.ROOT, format, values)).stripTrailing());
    out.flush();
  }
}
