package io.evenkeel.launch;

import io.evenkeel.runtime.CommandException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The labels that say which servers fail together: a picocli mixin. */
public final class Location {
  static final String NO_ZONE = "default";

  @Option(
      names = "--machine",
      description = "Servers with the same label never hold the same data. Default: the host name.")
  private @Nullable String machine;

  @Option(names = "--zone", description = "The rack or zone. Copies are spread over zones.")
  private String zone = NO_ZONE;

  public String machine() {
    return label("--machine", machine == null ? hostName() : machine);
  }

  public String zone() {
    return label("--zone", zone);
  }

  public static String hostName() {
    try {
      return InetAddress.getLocalHost().getHostName();
    } catch (UnknownHostException e) {
      throw new CommandException(
          "This machine's name does not resolve; pass --machine and its address.", e);
    }
  }

  /** Labels end up in file names, URLs and logs, so they are kept plain. */
  static String label(String option, String value) {
    if (!value.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,127}")) {
      throw new CommandException(
          option + " takes up to 128 letters, digits, dots, dashes and underscores.");
    }
    return value;
  }
}
