package io.evenkeel.net;

import static io.evenkeel.net.Clusters.OURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.evenkeel.runtime.Address;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import java.util.List;
import org.junit.jupiter.api.Test;

class HelloTest {
  @Test
  void aPeerIsRefusedOnlyIfNoLevelIsCommon() {
    var self = new Address("b.example", 1);
    var hello = new Hello("ours", new Address("a.example", 1), PeerLane.Kind.BULKY);
    byte[] frame = hello.encode(self, OURS.coordinators()).toByteArray();
    assertThat(Hello.read(new ByteReader(frame), OURS, self)).isEqualTo(hello);

    frame[7] = 99;
    assertThat(Hello.read(new ByteReader(frame), OURS, self)).isEqualTo(hello);

    frame[11] = 98;
    assertThatThrownBy(() -> Hello.read(new ByteReader(frame), OURS, self))
        .hasMessage("it is too new: it speaks no feature level below 98");

    frame[7] = 14;
    assertThatThrownBy(() -> Hello.read(new ByteReader(frame), OURS, self))
        .hasMessage("it is too old: it speaks no feature level above 14");
  }

  @Test
  void aPeerOfTheReleaseThatNamesNoReceiverIsTaken() {
    var self = new Address("b.example", 1);
    var hello = new Hello("ours", new Address("a.example", 1), PeerLane.Kind.BULKY);
    byte[] frame = hello.encode(self, List.of()).toByteArray();
    int length = frame.length - Codec.of(Address.class).encode(self).length;

    assertThat(Hello.read(new ByteReader(frame, length), OURS, self)).isEqualTo(hello);
  }

  @Test
  void aPeerIsRefusedOnlyIfItNamesCoordinatorsAndNoneIsCommon() {
    assertThat(greetedBy(List.of())).isNotNull();
    assertThat(greetedBy(Clusters.named("ours", "x", "y", "a").coordinators())).isNotNull();
    assertThatThrownBy(() -> greetedBy(Clusters.named("ours", "x", "y", "z").coordinators()))
        .hasMessage("it belongs to a copy of this cluster, with other coordinators");
    assertThatThrownBy(() -> greetedBy(List.of(new Address("a", 2))))
        .hasMessageContaining("a copy of this cluster");
  }

  private static Hello greetedBy(List<Address> coordinators) {
    var self = new Address("b.example", 1);
    var hello = new Hello("ours", new Address("a.example", 1), PeerLane.Kind.BULKY);
    return Hello.read(new ByteReader(hello.encode(self, coordinators).toByteArray()), OURS, self);
  }
}
