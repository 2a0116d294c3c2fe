package io.evenkeel.cli;

import io.evenkeel.launch.Commands;
import io.evenkeel.tools.load.ExportCommand;
import io.evenkeel.tools.load.LoadCommand;
import java.util.List;

/** The entry point of the command line, which can run a node too. */
public final class Main {
  public static final Commands COMMANDS =
      new Commands(
              List.of(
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
                  StartCommand.class))
          .and(io.evenkeel.launch.Main.COMMANDS);

  private Main() {}

  public static void main(String[] args) {
    COMMANDS.run(args);
  }
}
