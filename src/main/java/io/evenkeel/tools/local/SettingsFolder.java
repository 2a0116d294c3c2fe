package io.evenkeel.tools.local;

import io.evenkeel.certs.Authority;
import io.evenkeel.certs.Secrets;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.TlsFiles;
import io.evenkeel.http.Credentials;
import io.evenkeel.http.HttpSecurity;
import io.evenkeel.http.Role;
import io.evenkeel.runtime.DurableFiles;
import io.evenkeel.tools.client.CommandException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.Comparator;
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

  /**
   * Replaces the node and HTTPS certificates. Nodes that have the old ones accept the new.
   *
   * @param routerHosts none to keep the present ones, or a certificate from another authority
   */
  public void issueCertificates(Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    Authority authority = Authority.read(authority(), authorityKey());
    Path https = tlsFiles("https").certificate();
    boolean present = Files.exists(https) && Files.size(https) > 0;
    if (!present || Authority.anyHasSigned(authority(), https)) {
      issue(authority, present && routerHosts.isEmpty() ? Authority.hostsOf(https) : routerHosts);
    } else if (routerHosts.isEmpty()) {
      issueForNodes(authority);
    } else {
      throw new CommandException(
          https + " is from another authority; to replace it, first move it and its key away.");
    }
  }

  /** The first step of replacing the authority: a new one is trusted beside it. */
  public void addAuthority() throws IOException, GeneralSecurityException {
    if (Authority.certificates(authority()).size() == 1) {
      Authority next = Authority.create(cluster().clusterId());
      next.identity().writeKey(nextAuthorityKey());
      Authority.writeTrusted(
          authority(), List.of(Authority.read(authority(), authorityKey()), next));
    } else if (!Files.exists(nextAuthorityKey())) {
      throw new CommandException("The last change is unfinished; end it with --authority drop.");
    }
  }

  /** The second: the new one issues the certificates. */
  public void switchAuthority(Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    requireTwoAuthorities();
    if (Files.exists(nextAuthorityKey())) {
      Files.move(nextAuthorityKey(), authorityKey(), StandardCopyOption.ATOMIC_MOVE);
    }
    issueCertificates(routerHosts);
  }

  /** The third: the old one is trusted no more. */
  public void dropAuthority() throws IOException, GeneralSecurityException {
    requireTwoAuthorities();
    Authority kept = Authority.read(authority(), authorityKey());
    if (Files.exists(nextAuthorityKey()) || !kept.hasSigned(tlsFiles("node").certificate())) {
      throw new CommandException(
          "The old authority is still in use; first run --authority switch.");
    }
    Authority.writeTrusted(authority(), List.of(kept));
  }

  private void requireTwoAuthorities() throws IOException {
    if (Authority.certificates(authority()).size() < 2) {
      throw new CommandException(
          "There is only one authority; a change begins with --authority add.");
    }
  }

  /** Keeps other commands from changing the keys or the users until it is closed. */
  public Closeable lock() throws IOException {
    if (!Files.isDirectory(privateFolder())) {
      throw new CommandException(
          dir + " has no private/; use the folder that 'init' or 'up --secure' made.");
    }
    var file =
        FileChannel.open(
            privateFolder().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    file.lock();
    return file;
  }

  private void issue(Authority authority, Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    var hosts = new LinkedHashSet<>(routerHosts);
    hosts.addAll(List.of("localhost", "127.0.0.1"));
    TlsFiles https = tlsFiles("https");
    authority.issueForHttps(hosts).write(https.certificate(), https.key());
    issueForNodes(authority);
  }

  private void issueForNodes(Authority authority) throws IOException, GeneralSecurityException {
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
  public Path users() {
    return dir.resolve("users");
  }

  /** The file with {@code user:password} for a user. */
  public Path credentials(String user) {
    return privateFolder().resolve(user + ".credentials");
  }

  /** The file of the user {@code admin}, or once that is removed, of another with its role. */
  public Path adminCredentials() {
    try {
      return Credentials.read(users()).roles().entrySet().stream()
          .filter(user -> user.getValue() == Role.ADMIN)
          .map(user -> credentials(user.getKey()))
          .filter(Files::exists)
          .max(Comparator.comparing(credentials("admin")::equals))
          .orElseThrow(
              () -> new CommandException(privateFolder() + " has the credentials of no admin."));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
      keep(login);
    }
  }

  public void keep(Credentials.Login login) throws IOException {
    Secrets.write(credentials(login.user()), login.user() + ":" + login.password() + "\n");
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

  private Path nextAuthorityKey() {
    return privateFolder().resolve("next-ca.key");
  }

  private Path authorityKey() {
    return privateFolder().resolve("ca.key");
  }
}
