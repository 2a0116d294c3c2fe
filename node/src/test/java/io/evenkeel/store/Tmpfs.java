package io.evenkeel.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a class in a process for which a folder is a file system of its own, in memory. */
public final class Tmpfs {
  private Tmpfs() {}

  /** The process's errors are part of its output. */
  public static Process run(
      Path folder, String mountOptions, Class<?> main, List<String> javaOptions, String... args)
      throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                "unshare",
                "--map-root-user",
                "--mount",
                "sh",
                "-c",
                "mount -t tmpfs -o " + mountOptions + " none \"$0\" && exec \"$@\"",
                folder.toString(),
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(javaOptions);
    command.add(main.getName());
    command.addAll(List.of(args));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }
}
