package io.evenkeel.launch;

import java.util.List;

/** The entry point of a node. */
public final class Main {
  public static final Commands COMMANDS =
      new Commands(List.of(CoordinatorCommand.class, ServerCommand.class, RouterCommand.class));

  private Main() {}

  public static void main(String[] args) {
    COMMANDS.run(args);
  }
}
