package io.evenkeel.sim.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Lists;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.snapshot.work.Witness;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentWitnessesTest {
  @Test
  void aSnapshotThatOnlySilentServersHaveNotedIsNotTakenForACopys() {
    new BackupScript(
            _ -> new SimCluster.Shape(3, 4, 1, 4, 3, 1),
            run -> {
              run.ok("PUT", "/_snapshot/r", "{'type': 'fs', 'settings': {'location': 'r'}}");
              run.ok("PUT", "/_snapshot/r/first?wait_for_completion", "");
              run.pass(3);
              List<Address> noting =
                  Lists.map(run.cluster.servers.subList(0, 2), server -> server.address);
              run.world.filter(
                  (_, to, message) ->
                      message instanceof Wrapper call
                          && (noting.contains(to)
                              ? call.content() instanceof Witness.AskPast
                              : call.content() instanceof Witness.NoteFile));
              run.snapshot();
              run.pass(10);

              run.ok(
                  "POST",
                  "/_snapshot/r/s/_restore?wait_for_completion",
                  "{'rename_pattern': '.+', 'rename_replacement': 'copy'}");

              assertThat(run.ok("GET", "/copy/_count", "").path("count").asInt()).isOne();
            })
        .run();
  }
}
