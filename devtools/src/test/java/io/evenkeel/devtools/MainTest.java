package io.evenkeel.devtools;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MainTest {
  @TempDir Path dir;

  @Test
  void everyCommandHasHelp() {
    for (String name : Main.COMMANDS.commandLine().getSubcommands().keySet()) {
      var out = new StringWriter();
      int exit =
          Main.COMMANDS.commandLine(name).setOut(new PrintWriter(out)).execute(name, "--help");

      assertThat(exit).as(name).isZero();
      assertThat(out.toString()).startsWith("Usage: evenkeel " + name);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lod                                                              | 'lod'
          up                                                               | --dir
          up --dir DIR --servers 1                                         | two servers
          up --dir DIR --port 70000                                        | port
          up --dir DIR --placement best                                    | two-choice or hash
          demo --port 70000                                                | port
          down --dir DIR                                                   | No nodes
          init --dir DIR --servers 3 --router-hosts r --coordinators a,b   | three or five
          start --config DIR --dir DIR --host a --machine a                | evenkeel init
          status --url localhost:9200                                      | not a URL
          status --credentials DIR/none                                    | credentials
          load DIR/none --index jobs --dry-run                             | There is no file
          """)
  void aMistakeGetsOneLineAndANonZeroExit(String line, String cause) {
    String[] args = line.replace("DIR", dir.toString()).split(" ", -1);
    var err = new StringWriter();

    int exit = Main.COMMANDS.commandLine(args).setErr(new PrintWriter(err)).execute(args);

    assertThat(exit).isNotZero();
    assertThat(err.toString()).contains(cause).hasLineCount(1);
  }
}
