package io.evenkeel.cli;

import static java.util.Objects.requireNonNull;

import io.evenkeel.http.Credentials;
import io.evenkeel.http.Role;
import io.evenkeel.runtime.CommandException;
import io.evenkeel.tools.local.SettingsAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "user",
    description = {
      "List or change the users in a settings folder.",
      "add: a user with a random password. rotate: a second password for one. retire: drop its earlier passwords. remove: drop the user."
    })
final class UserCommand implements Callable<Integer> {
  enum Action {
    LIST,
    ADD,
    ROTATE,
    RETIRE,
    REMOVE
  }

  @Parameters(index = "0", paramLabel = "list|add|rotate|retire|remove")
  private Action action = Action.LIST;

  @Parameters(index = "1", arity = "0..1", paramLabel = "NAME")
  private String name = "";

  @Option(names = "--dir", required = true, description = "The settings folder, with private/.")
  private Path dir = Path.of("");

  @Option(names = "--role", paramLabel = "read|write|admin", description = "For add.")
  private @Nullable Role role;

  @Override
  public Integer call() throws IOException {
    var settings = new SettingsAdmin(dir);
    if ((action == Action.ADD) != (role != null)) {
      throw new CommandException("Give --role with add, and only with add.");
    }
    if (action != Action.LIST && !name.matches("[a-z0-9][a-z0-9._@-]{0,63}")) {
      throw new CommandException(
          "Give a name of up to 64 small letters, digits and ._@- that starts with a letter or digit.");
    }
    try (var _ = settings.lock()) {
      Credentials users = Credentials.read(settings.folder().users());
      if (action == Action.LIST) {
        var table = new TextTable("USER", "ROLE", "PASSWORDS");
        users
            .roles()
            .forEach((user, its) -> table.add(user, its.label(), "" + users.passwords(user)));
        System.out.print(table);
      } else {
        change(users, settings);
        System.out.println(
            "Copy "
                + settings.folder().users()
                + " to every machine. Nodes read it within a second.");
      }
    }
    return 0;
  }

  private void change(Credentials users, SettingsAdmin settings) throws IOException {
    Role known = users.roles().get(name);
    if ((known == null) != (action == Action.ADD)) {
      throw new CommandException(
          known == null
              ? "There is no user " + name + "."
              : "There is a user " + name + " already.");
    }
    Path file = settings.credentials(name);
    if (action == Action.REMOVE) {
      if (!users.without(name).roles().containsValue(Role.ADMIN)) {
        throw new CommandException(name + " is the last admin; add another first.");
      }
      users.without(name).write(settings.folder().users());
      Files.deleteIfExists(file);
    } else if (action == Action.RETIRE) {
      users.withNewestPasswordOf(name).write(settings.folder().users());
    } else {
      var login = Credentials.Login.random(name, requireNonNull(known == null ? role : known));
      // A password that routers take must never be one that nobody has.
      settings.keep(login);
      users.with(login).write(settings.folder().users());
      System.out.println(
          "The password is in "
              + file
              + "."
              + (known == null ? "" : " The earlier one works until 'user retire'."));
    }
  }
}
