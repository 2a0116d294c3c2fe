package io.evenkeel.sim.scale;

import static io.evenkeel.sim.scale.Settings.at;

import io.evenkeel.runtime.Platform;
import io.evenkeel.sim.SimWorld;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import picocli.CommandLine;

/**
 * The scale simulator: see docs/scale-simulator.md. Each step yields figures, whose names are a
 * subject and a unit, as in {@code server messages/s}, and perhaps then a type of message or
 * thread.
 */
public final class ScaleSim {
  private ScaleSim() {}

  public static void main(String[] args) {
    Settings settings;
    try {
      settings = parse(args);
    } catch (CommandLine.ParameterException wrong) {
      System.err.println(wrong.getMessage());
      System.exit(2);
      return;
    }
    if (settings.help) {
      CommandLine.usage(new Settings(), System.out);
    } else {
      runMetered(args, figures -> System.out.println(describe(figures, settings.byType)));
    }
  }

  /** Takes the options of the command line, and logs and returns each step's figures. */
  public static List<Map<String, Double>> run(String options) {
    var steps = new ArrayList<Map<String, Double>>();
    runMetered(options.split(" "), steps::add);
    steps.forEach(step -> System.out.println(options + "\n" + describe(step, true)));
    return steps;
  }

  private static Settings parse(String[] args) {
    var settings = new Settings();
    new CommandLine(settings).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(args);
    return settings;
  }

  private static void runMetered(String[] args, Consumer<Map<String, Double>> report) {
    try {
      new MeteringLoader()
          .loadClass(ScaleSim.class.getName())
          .getMethod("play", String[].class, Consumer.class)
          .invoke(null, args, report);
    } catch (InvocationTargetException failure) {
      throw new IllegalStateException(failure.getCause().getMessage(), failure);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("the simulator could not be loaded", failure);
    }
  }

  /**
   * Called in the {@link MeteringLoader}'s copy of this class, so only the JDK's types can pass.
   */
  public static void play(String[] args, Consumer<Map<String, Double>> report) {
    Settings settings = parse(args);
    var scheduler = new Scheduler(new SimWorld(settings.seed), settings.allCosts());
    var platform = new SeededPlatform(scheduler, new SplittableRandom(~settings.seed));
    ScopedValue.where(Platform.SIMULATED, platform)
        .run(() -> playSteps(settings, scheduler, report));
  }

  private static void playSteps(
      Settings settings, Scheduler scheduler, Consumer<Map<String, Double>> report) {
    var cluster = new ScaleCluster(settings, scheduler);
    var workload = new Workload(cluster, settings);
    var meter = new Meter(cluster);
    List<Machine> oneZone =
        cluster.serverMachines.stream().filter(each -> each.zone.equals("zone-0")).toList();
    for (int step = 0, elapsed = 0; step < settings.steps(); step++) {
      int seconds = at(step, settings.seconds);
      for (int i = 0; i < oneZone.size(); i++) {
        oneZone.get(i).cutOff = i < at(step, settings.lost);
      }
      cluster.growTo(at(step, settings.grownTo));
      scheduler.starved = at(step, settings.starved);
      Settings.Victim victim = at(step, settings.lostRouter);
      if (victim != Settings.Victim.NONE) {
        cluster.world.after(
            Duration.ofMillis(100), () -> cluster.cutOffRouterWithMost(victim.messages));
      }
      workload.offer(seconds, at(step, settings.searches), at(step, settings.writes));
      workload.load(at(step, settings.loaders));
      workload.sendCopies(at(step, settings.copies));
      cluster.world.runFor(Duration.ofSeconds(seconds));
      elapsed += seconds;

      var figures = new LinkedHashMap<String, Double>();
      figures.put("step until-s", (double) elapsed);
      figures.put("step searches/s", (double) at(step, settings.searches));
      figures.put("step writes/s", (double) at(step, settings.writes));
      workload.searched.moveTo(figures, "searches", seconds);
      workload.written.moveTo(figures, "writes", seconds);
      meter.moveTo(figures, seconds);
      report.accept(figures);
    }
  }

  /** Figures whose names differ only in their last word share a line. */
  static String describe(Map<String, Double> figures, boolean byType) {
    var lines = new LinkedHashMap<String, String>();
    figures.forEach(
        (name, value) -> {
          int last = name.lastIndexOf(' ');
          if (last == name.indexOf(' ') || (byType && value >= 0.5)) {
            String format = value >= 10 || value == Math.rint(value) ? "%s %.0f" : "%s %.1f";
            String figure = String.format(Locale.ROOT, format, name.substring(last + 1), value);
            lines.merge(name.substring(0, last), figure, (some, more) -> some + ", " + more);
          }
        });
    var text = new StringBuilder();
    lines.forEach((subject, line) -> text.append(subject).append(": ").append(line).append('\n'));
    return text.toString();
  }
}
