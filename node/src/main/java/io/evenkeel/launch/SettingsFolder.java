package io.evenkeel.launch;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.TlsFiles;
import io.evenkeel.http.HttpSecurity;
import io.evenkeel.runtime.CommandException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** What nodes read in the folder that {@code init} makes: all of it but {@code private/}. */
public record SettingsFolder(Path dir) {
  public boolean exists() {
    return Files.exists(clusterFile());
  }

  public ClusterConfig cluster() {
    if (!exists()) {
      throw new CommandException(dir + " has no cluster.json; make one with 'evenkeel init'.");
    }
    return SettingsFile.read(clusterFile(), ClusterConfig.class);
  }

  public boolean isSecure() {
    return Files.exists(authority());
  }

  public @Nullable TlsFiles nodeTls() {
    return isSecure() ? tlsFiles("node") : null;
  }

  public @Nullable HttpSecurity httpSecurity() {
    TlsFiles https = tlsFiles("https");
    return isSecure() ? new HttpSecurity(https.certificate(), https.key(), users()) : null;
  }

  /** The certificate that clients trust. */
  public Path authority() {
    return dir.resolve("ca.pem");
  }

  /** The routers' list of users, with their passwords' hashes. */
  public Path users() {
    return dir.resolve("users");
  }

  public TlsFiles tlsFiles(String name) {
    return new TlsFiles(authority(), dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
  }

  public Path clusterFile() {
    return dir.resolve("cluster.json");
  }
}
