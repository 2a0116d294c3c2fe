package io.evenkeel.local;

import io.evenkeel.certs.Authority;
import io.evenkeel.certs.Secrets;
import io.evenkeel.client.CommandException;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.TlsFiles;
import io.evenkeel.http.Credentials;
import io.evenkeel.http.HttpSecurity;
import io.evenkeel.runtime.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The folder that {@code init} makes. Nodes need all of it except {@code private/}, which holds the
 * authority's key and the passwords.
 */
public record SettingsFolder(Path dir) {
  public static String newClusterId() {
    return Secrets.randomHex(8);
  }

  public boolean exists() {
    return Files.exists(clusterFile());
  }

  /** Creates settings without certificates, which are good for the loopback interface only. */
  public void createInsecure(ClusterConfig cluster) throws IOException {
    createFolder();
    SettingsFile.write(clusterFile(), cluster);
  }

  /** Creates settings, certificates and credentials. The settings come last, to mark it whole. */
  public void createSecure(ClusterConfig cluster, Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    createFolder();
    DurableFiles.createFolder(
        privateFolder(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Authority.create(cluster.clusterId()).identity().write(authority(), authorityKey());
    issue(Authority.read(authority(), authorityKey()), routerHosts);
    createCredentials();
    SettingsFile.write(clusterFile(), cluster);
  }

  /** Replaces the node and HTTPS certificates. Nodes that have the old ones accept the new. */
  public void issueCertificates(Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    Authority authority = Authority.read(authority(), authorityKey());
    Path https = tlsFiles("https").certificate();
    if (Files.exists(https) && Files.size(https) > 0 && !authority.hasSigned(https)) {
      throw new CommandException(
          https + " is from another authority; to replace it, first move it and its key away.");
    }
    issue(authority, routerHosts);
  }

  private void issue(Authority authority, Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    var hosts = new LinkedHashSet<>(routerHosts);
    hosts.addAll(List.of("localhost", "127.0.0.1"));
    TlsFiles https = tlsFiles("https");
    authority.issueForHttps(hosts).write(https.certificate(), https.key());
    TlsFiles node = tlsFiles("node");
    authority.issueForNodes().write(node.certificate(), node.key());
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
  private Path users() {
    return dir.resolve("users");
  }

  /** The file with {@code user:password} for the role read, write or admin. */
  public Path credentials(String role) {
    return privateFolder().resolve(role + ".credentials");
  }

  private void createFolder() throws IOException {
    if (exists()) {
      throw new CommandException(dir + " already holds a cluster's settings; choose a new folder.");
    }
    DurableFiles.createFolder(dir);
  }

  private void createCredentials() throws IOException {
    Files.deleteIfExists(users()); // Left by an attempt that failed.
    for (Credentials.Login login : Credentials.create(users())) {
      Secrets.write(credentials(login.user()), login.user() + ":" + login.password() + "\n");
    }
  }

  private TlsFiles tlsFiles(String name) {
    return new TlsFiles(authority(), dir.resolve(name + ".pem"), dir.resolve(name + ".key"));
  }

  private Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  private Path privateFolder() {
    return dir.resolve("private");
  }

  private Path authorityKey() {
    return privateFolder().resolve("ca.key");
  }
}
