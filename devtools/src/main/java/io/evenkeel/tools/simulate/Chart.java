package io.evenkeel.tools.simulate;

import java.util.List;
import java.util.Locale;

/** Draws the worst word's ratio over time as SVG, one line per method. */
final class Chart {
  private static final int WIDTH = 640;
  private static final int HEIGHT = 300;
  private static final int LEFT = 48;
  private static final int RIGHT = WIDTH - 20;
  private static final int TOP = 72;
  private static final int BOTTOM = HEIGHT - 40;
  private static final int MAX_POINTS = 400;

  /** Told apart by colour-blind readers too. */
  private static final List<String> COLOURS = List.of("#0072b2", "#8a8a8a", "#d55e00");

  private final StringBuilder svg = new StringBuilder();
  private final double top;
  private final int seconds;

  private Chart(List<RunResult> outcomes) {
    double peak = outcomes.stream().mapToDouble(RunResult::peak).max().orElse(0);
    top = Math.ceil(Math.max(peak, RunResult.PROMISE) * 10 + 0.3) / 10;
    seconds = outcomes.stream().mapToInt(outcome -> outcome.ratios().size()).max().orElse(1);
  }

  /** Takes titles that need no escaping. */
  static String draw(String title, String subtitle, List<RunResult> outcomes) {
    var chart = new Chart(outcomes);
    chart.add(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' width='%1$d'"
            + " font-family='sans-serif' font-size='12' fill='#333'>",
        WIDTH, HEIGHT);
    chart.add("<title>%s</title>", title);
    chart.add("<rect width='%d' height='%d' fill='#fff'/>", WIDTH, HEIGHT);
    chart.add("<text x='12' y='20' font-size='15' font-weight='bold'>%s</text>", title);
    chart.add("<text x='12' y='37'>Worst word, busiest server over the mean. %s</text>", subtitle);
    chart.axes();
    for (int i = outcomes.size() - 1; i >= 0; i--) {
      chart.line(outcomes.get(i), i);
    }
    chart.add("</svg>");
    return chart.svg.toString();
  }

  private void axes() {
    double ratioStep = Math.max(0.1, roundStep((top - 1) / 6));
    for (double ratio = 1; ratio <= top + 1e-9; ratio += ratioStep) {
      add("<path d='M%d %.1fH%d' stroke='#e4e4e4'/>", LEFT, y(ratio), RIGHT);
      add("<text x='%d' y='%.1f' text-anchor='end'>%.1fx</text>", LEFT - 6, y(ratio) + 4, ratio);
    }
    int timeStep = (int) Math.max(1, roundStep(seconds / 8.0));
    for (int second = 0; second <= seconds; second += timeStep) {
      add("<text x='%.1f' y='%d' text-anchor='middle'>%,d</text>", x(second), BOTTOM + 16, second);
    }
    add("<text x='%d' y='%d' text-anchor='middle'>seconds</text>", (LEFT + RIGHT) / 2, HEIGHT - 8);
    double promise = y(RunResult.PROMISE);
    add("<path d='M%d %.1fH%d' stroke='#333' stroke-dasharray='5 4'/>", LEFT, promise, RIGHT);
    add("<text x='%d' y='%.1f' text-anchor='end'>promise, 1.3x</text>", RIGHT, promise - 4);
  }

  /** A long run is thinned to the peak of each stretch, so that no spike is hidden. */
  private void line(RunResult outcome, int position) {
    String colour = COLOURS.get(position % COLOURS.size());
    List<Double> ratios = outcome.ratios();
    int stretch = Math.ceilDiv(seconds, MAX_POINTS);
    var points = new StringBuilder();
    for (int from = 0; from < ratios.size(); from += stretch) {
      var part = ratios.subList(from, Math.min(ratios.size(), from + stretch));
      double peak = part.stream().reduce(1.0, Math::max);
      points.append(String.format(Locale.ROOT, "%.1f,%.1f ", x(from), y(peak)));
    }
    add("<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", points, colour);
    int legend = LEFT + 195 * position;
    add("<path d='M%d 54h18' stroke='%s' stroke-width='3'/>", legend, colour);
    add("<text x='%d' y='58'>%s, peak %.2fx</text>", legend + 23, outcome.method(), outcome.peak());
  }

  /** The least of 1, 2 or 5 times a power of ten that reaches the step. */
  private static double roundStep(double step) {
    double power = Math.pow(10, Math.floor(Math.log10(step)));
    double digit = step / power;
    return power * (digit <= 1 ? 1 : digit <= 2 ? 2 : digit <= 5 ? 5 : 10);
  }

  private double x(int second) {
    return LEFT + (RIGHT - LEFT) * (double) second / seconds;
  }

  private double y(double ratio) {
    return BOTTOM - (BOTTOM - TOP) * (ratio - 1) / (top - 1);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation's library is not a dependency.
  private void add(String format, Object... values) {
    svg.append(String.format(Locale.ROOT, format, values)).append('\n');
  }
}
