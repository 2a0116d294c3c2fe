package io.evenkeel.tools.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.runtime.Address;
import io.evenkeel.testing.Syncs;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SettingsAdminTest {
  private static final String CLIENT_USE = "1.3.6.1.5.5.7.3.2";
  private static final ClusterConfig CLUSTER =
      new ClusterConfig(
          "c1", List.of(new Address("a.test", 1)), 3, 24, 3, ClusterConfig.Placement.HASH);

  @TempDir Path dir;
  private SettingsAdmin settings;

  @BeforeEach
  void create() throws Exception {
    settings = new SettingsAdmin(dir);
    settings.createSecure(CLUSTER, List.of("search.test", "192.0.2.1"));
  }

  @Test
  void onlyTheOwnerCanReadASecret() throws Exception {
    try (Stream<Path> files = Files.walk(dir)) {
      List<Path> secrets =
          files
              .filter(Files::isRegularFile)
              .filter(f -> !f.toString().matches(".*\\.(pem|json)"))
              .toList();

      assertThat(secrets).hasSize(7);
      for (Path secret : secrets) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(secret)))
            .isEqualTo("rw-------");
      }
    }
  }

  @Test
  void theHttpsCertificateNamesTheRoutersAndCannotJoinTheCluster() throws Exception {
    X509Certificate https = certificate("https.pem");

    assertThat(https.getSubjectAlternativeNames().stream().map(name -> name.get(1).toString()))
        .containsExactly("search.test", "192.0.2.1", "localhost", "127.0.0.1");
    assertThat(https.getExtendedKeyUsage()).doesNotContain(CLIENT_USE);
    assertThat(certificate("node.pem").getExtendedKeyUsage()).contains(CLIENT_USE);
  }

  @Test
  void certificatesIssuedAgainComeFromTheSameAuthority() throws Exception {
    X509Certificate authority = certificate("ca.pem");

    settings.issueCertificates(List.of("*.jobs.test"));

    certificate("node.pem").verify(authority.getPublicKey());
    certificate("https.pem").verify(authority.getPublicKey());
    assertThat(certificate("https.pem").getSubjectAlternativeNames().toString())
        .contains("*.jobs.test");
  }

  @Test
  void everyFileAndEveryNameIsOnTheDiskWhenTheSettingsAreWhole(@TempDir Path parent)
      throws Exception {
    Path fresh = parent.resolve("new");

    List<Path> synced =
        Syncs.during(
            () -> {
              new SettingsAdmin(fresh).createSecure(CLUSTER, List.of());
              return null;
            });

    assertThat(synced).contains(parent, fresh.resolve("private")).endsWith(fresh);
    try (Stream<Path> files = Files.walk(fresh)) {
      assertThat(files.filter(Files::isRegularFile))
          .allMatch(file -> synced.stream().anyMatch(s -> s.toString().startsWith(file + ".")));
    }
  }

  @Test
  void anotherAuthoritysCertificateIsNotReplaced(@TempDir Path other) throws Exception {
    new SettingsAdmin(other).createSecure(CLUSTER, List.of("search.test"));
    String bought = Files.readString(other.resolve("https.pem"));
    Files.writeString(dir.resolve("https.pem"), bought);
    String key = Files.readString(dir.resolve("https.key"));

    assertThatThrownBy(() -> settings.issueCertificates(List.of("a.test")))
        .hasMessageContaining("another authority");

    assertThat(dir.resolve("https.pem")).hasContent(bought);
    assertThat(dir.resolve("https.key")).hasContent(key);
  }

  @Test
  void existingSettingsAreNeverReplaced() {
    assertThatThrownBy(() -> settings.createSecure(CLUSTER, List.of()))
        .hasMessageContaining("already");
    assertThat(settings.folder().cluster()).isEqualTo(CLUSTER);
  }

  @Test
  void anUnknownFormatIsRefused() throws Exception {
    Files.writeString(dir.resolve("cluster.json"), "{\"format\": 2}");

    assertThatThrownBy(settings.folder()::cluster).hasMessageContaining("not in format 1");
  }

  private X509Certificate certificate(String name) throws Exception {
    try (InputStream in = Files.newInputStream(dir.resolve(name))) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
    }
  }
}
