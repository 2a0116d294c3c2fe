package io.evenkeel.tools.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.config.ClusterConfig.Placement;
import io.evenkeel.config.Lifetime;
import io.evenkeel.http.Credentials;
import io.evenkeel.http.Role;
import io.evenkeel.launch.SettingsFolder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What `up` does to a folder before it starts any node. */
class LocalClusterTest {
  @TempDir Path dir;
  @AutoClose private final PortBlock ports;
  private final NodeLayout layout;

  LocalClusterTest() throws IOException {
    ports = PortBlock.claim();
    layout = new NodeLayout(3, 1, ports.port());
  }

  private LocalCluster create() {
    return LocalCluster.create(dir, layout, Placement.TWO_CHOICE, false, Lifetime.BRIEF);
  }

  @Test
  void anyAdminWillDoOnceTheFirstIsRemoved() throws IOException {
    var cluster = LocalCluster.create(dir, layout, Placement.TWO_CHOICE, true, Lifetime.BRIEF);
    SettingsFolder settings = cluster.settings();
    var zoe = Credentials.Login.random("zoe", Role.ADMIN, null);
    cluster.admin().keep(zoe);
    Credentials.read(settings.users()).with(zoe).without("admin").write(settings.users());
    Files.delete(cluster.admin().credentials("admin"));

    assertThat(cluster.endpoint().credentials()).isEqualTo("zoe:" + zoe.password());
  }

  @Test
  void aSizeWhosePortsAreTakenIsNotSaved() throws IOException {
    LocalCluster cluster = create();

    try (var _ = new ServerSocket(layout.serverPort(20), 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> cluster.grow(33, 1)).hasMessageContaining("in use");
    }

    assertThat(cluster.layout()).isEqualTo(layout);
  }

  @Test
  void onlyNodesThatNeverStartedCanBeTakenAway() throws IOException {
    LocalCluster cluster = create();
    cluster.grow(33, 2);
    Files.createDirectories(cluster.node("server-3").dir());

    assertThatThrownBy(() -> cluster.grow(3, 1)).hasMessageContaining("only adds nodes");
    cluster.grow(4, 1);

    assertThat(cluster.layout().servers()).isEqualTo(4);
  }

  @Test
  void aFolderThatStartMadeIsLeftAsItIs() throws IOException {
    Files.createDirectories(NodeFolder.of(dir, "server-a-0").data());

    assertThatThrownBy(this::create).hasMessageContaining("use 'start'");

    assertThat(dir.resolve("cluster.json")).doesNotExist();
  }
}
