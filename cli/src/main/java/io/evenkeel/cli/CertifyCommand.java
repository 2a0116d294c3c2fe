package io.evenkeel.cli;

import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.SettingsAdmin;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "certify",
    description = "Issue a cluster's certificates again, or replace its authority.")
final class CertifyCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The settings folder, with private/.")
  private Path dir = Path.of("");

  @Option(
      names = "--router-hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The whole new list of names and IP addresses. Default: the present one.")
  private List<String> routerHosts = List.of();

  enum Step {
    ADD,
    SWITCH,
    DROP
  }

  @Option(
      names = "--authority",
      paramLabel = "add|switch|drop",
      description =
          "Replace the authority in three steps. Copy the folder to every machine after each.")
  private @Nullable Step step;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    var settings = new SettingsAdmin(dir);
    if (step != null && step != Step.SWITCH && !routerHosts.isEmpty()) {
      throw new CommandException("That step issues no certificate, so it takes no --router-hosts.");
    }
    String next = "";
    try (var _ = settings.lock()) {
      switch (step) {
        case null -> settings.issueCertificates(routerHosts);
        case ADD -> {
          settings.addAuthority();
          next = " Give every client the new ca.pem too. Then run --authority switch.";
        }
        case SWITCH -> {
          settings.switchAuthority(routerHosts);
          next = " Then run --authority drop.";
        }
        case DROP -> settings.dropAuthority();
      }
    }
    System.out.println(
        "Done. Copy "
            + dir
            + ", without private/, to every machine, where each node logs 'Reloaded'."
            + next);
    return 0;
  }
}
