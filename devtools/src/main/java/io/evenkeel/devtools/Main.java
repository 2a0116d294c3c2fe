package io.evenkeel.devtools;

import io.evenkeel.launch.Commands;
import io.evenkeel.tools.bench.BenchCommand;
import io.evenkeel.tools.demo.DemoCommand;
import io.evenkeel.tools.simulate.SimulateCommand;
import io.evenkeel.tools.verify.VerifyCommand;
import java.util.List;

/** The entry point that has every command. */
public final class Main {
  public static final Commands COMMANDS =
      io.evenkeel.cli.Main.COMMANDS.and(
          new Commands(
              List.of(
                  DemoCommand.class,
                  BenchCommand.class,
                  VerifyCommand.class,
                  SimulateCommand.class)));

  private Main() {}

  public static void main(String[] args) {
    COMMANDS.run(args);
  }
}
