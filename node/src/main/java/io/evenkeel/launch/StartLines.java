package io.evenkeel.launch;

/** What a node logs as it starts, for the command that launched it to wait on. */
public final class StartLines {
  /** A node logs this after its name, once it is listening. */
  public static final String STARTED = " has started";

  /** A server logs this between its name and a map version, once that map holds this boot. */
  public static final String JOINED = " has joined at map version ";

  private StartLines() {}
}
