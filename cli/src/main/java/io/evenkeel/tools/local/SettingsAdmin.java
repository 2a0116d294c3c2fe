package io.evenkeel.tools.local;

import io.evenkeel.certs.Authority;
import io.evenkeel.certs.Secrets;
import io.evenkeel.config.ClusterConfig;
import io.evenkeel.config.TlsFiles;
import io.evenkeel.http.Credentials;
import io.evenkeel.http.Role;
import io.evenkeel.launch.SettingsFile;
import io.evenkeel.launch.SettingsFolder;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.runtime.DurableFiles;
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

/**
 * Makes and changes a settings folder. It alone uses {@code private/}, which holds the authority's
 * key and the passwords.
 */
public record SettingsAdmin(SettingsFolder folder) {
  public SettingsAdmin(Path dir) {
    this(new SettingsFolder(dir));
  }

  public static String newClusterId() {
    return Secrets.randomHex(8);
  }

  /** Creates settings without certificates, which are good for the loopback interface only. */
  public void createInsecure(ClusterConfig cluster) throws IOException {
    createFolder();
    SettingsFile.write(folder.clusterFile(), cluster);
  }

  /** Creates settings, certificates and credentials. The settings come last, to mark it whole. */
  public void createSecure(ClusterConfig cluster, Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    createFolder();
    DurableFiles.createFolder(
        privateFolder(),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Authority.create(cluster.clusterId()).identity().write(folder.authority(), authorityKey());
    issue(Authority.read(folder.authority(), authorityKey()), routerHosts);
    createCredentials();
    SettingsFile.write(folder.clusterFile(), cluster);
  }

  /**
   * Replaces the node and HTTPS certificates. Nodes that have the old ones accept the new.
   *
   * @param routerHosts none to keep the present ones, or a certificate from another authority
   */
  public void issueCertificates(Collection<String> routerHosts)
      throws IOException, GeneralSecurityException {
    Authority authority = Authority.read(folder.authority(), authorityKey());
    Path https = folder.tlsFiles("https").certificate();
    boolean present = Files.exists(https) && Files.size(https) > 0;
    if (!present || Authority.anyHasSigned(folder.authority(), https)) {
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
    if (Authority.certificates(folder.authority()).size() == 1) {
      Authority next = Authority.create(folder.cluster().clusterId());
      next.identity().writeKey(nextAuthorityKey());
      Authority.writeTrusted(
          folder.authority(), List.of(Authority.read(folder.authority(), authorityKey()), next));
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
    Authority kept = Authority.read(folder.authority(), authorityKey());
    if (Files.exists(nextAuthorityKey())
        || !kept.hasSigned(folder.tlsFiles("node").certificate())) {
      throw new CommandException(
          "The old authority is still in use; first run --authority switch.");
    }
    Authority.writeTrusted(folder.authority(), List.of(kept));
  }

  private void requireTwoAuthorities() throws IOException {
    if (Authority.certificates(folder.authority()).size() < 2) {
      throw new CommandException(
          "There is only one authority; a change begins with --authority add.");
    }
  }

  /** Keeps other commands from changing the keys or the users until it is closed. */
  public Closeable lock() throws IOException {
    if (!Files.isDirectory(privateFolder())) {
      throw new CommandException(
          folder.dir() + " has no private/; use the folder that 'init' or 'up --secure' made.");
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
    TlsFiles https = folder.tlsFiles("https");
    authority.issueForHttps(hosts).write(https.certificate(), https.key());
    issueForNodes(authority);
  }

  private void issueForNodes(Authority authority) throws IOException, GeneralSecurityException {
    TlsFiles node = folder.tlsFiles("node");
    authority.issueForNodes().write(node.certificate(), node.key());
  }

  /** The file with {@code user:password} for a user. */
  public Path credentials(String user) {
    return privateFolder().resolve(user + ".credentials");
  }

  /** The file of the user {@code admin}, or once that is removed, of another with its role. */
  public Path adminCredentials() {
    try {
      return Credentials.read(folder.users()).roles().entrySet().stream()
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
    if (folder.exists()) {
      throw new CommandException(
          folder.dir() + " already holds a cluster's settings; choose a new folder.");
    }
    DurableFiles.createFolder(folder.dir());
  }

  private void createCredentials() throws IOException {
    Files.deleteIfExists(folder.users()); // Left by an attempt that failed.
    for (Credentials.Login login : Credentials.create(folder.users())) {
      keep(login);
    }
  }

  public void keep(Credentials.Login login) throws IOException {
    Secrets.write(credentials(login.user()), login.user() + ":" + login.password() + "\n");
  }

  private Path privateFolder() {
    return folder.dir().resolve("private");
  }

  private Path nextAuthorityKey() {
    return privateFolder().resolve("next-ca.key");
  }

  private Path authorityKey() {
    return privateFolder().resolve("ca.key");
  }
}
