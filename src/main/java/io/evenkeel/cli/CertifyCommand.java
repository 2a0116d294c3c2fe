package io.evenkeel.cli;

import io.evenkeel.local.SettingsFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "certify",
    description = "Issue a cluster's certificates again, for other router hosts.")
final class CertifyCommand implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The settings folder, with private/.")
  private Path dir = Path.of("");

  @Option(
      names = "--router-hosts",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The whole new list of names and IP addresses.")
  private List<String> routerHosts = List.of();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    new SettingsFolder(dir).issueCertificates(routerHosts);
    System.out.println("Issued. Copy " + dir + " to the routers again, and restart each in turn.");
    return 0;
  }
}
