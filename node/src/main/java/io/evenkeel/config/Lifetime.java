package io.evenkeel.config;

/** How long a started node runs, if nobody stops it. */
public enum Lifetime {
  /** It outlives the process and the terminal that started it. */
  DETACHED,
  /**
   * It exits when the process that started it does, however that ends, and is tuned for a life of a
   * minute or two rather than for top speed.
   */
  BRIEF;

  private static final String VARIABLE = "EVENKEEL_EXIT_WITH_PID";

  public void applyTo(ProcessBuilder node) {
    node.environment().remove(VARIABLE);
    if (this == BRIEF) {
      node.environment().put("EVENKEEL_BRIEF", "1");
      node.environment().put(VARIABLE, Long.toString(ProcessHandle.current().pid()));
    }
  }

  /** Called in a node, to keep the lifetime that it was started with. */
  public static void obey() {
    String starter = System.getenv(VARIABLE);
    if (starter != null) {
      Runnable halt = () -> Runtime.getRuntime().halt(1);
      ProcessHandle.of(Long.parseLong(starter))
          .ifPresentOrElse(process -> process.onExit().thenRun(halt), halt);
    }
  }
}
