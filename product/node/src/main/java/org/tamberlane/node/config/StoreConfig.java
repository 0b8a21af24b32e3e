package org.tamberlane.node.config;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Valkey or Redis server, or some nodes of a cluster.
 *
 * @param caFile the authorities of its certificate, in place of the JDK's
 */
public record StoreConfig(
        List<Address> addresses,
        String user,
        @Nullable Secret password,
        boolean tls,
        @Nullable Path caFile) {
    /** Throws unless this machine can use the files that it names. */
    public void checkFiles() {
        if (password != null) {
            var _ = password.text();
        }
        if (caFile != null) {
            var _ = Pem.certificates("profile_store.ca_file", caFile);
        }
    }

    public Stream<Path> passwordFiles() {
        return Stream.ofNullable(password).map(Secret::file);
    }

    static StoreConfig read(Setting store) {
        if (store.value().isObject()) {
            store.allowing("address", "user", "password_file", "tls", "ca_file");
        }
        Setting address = store.value().isObject() ? store.get("address") : store;
        Path caFile = store.get("ca_file").optional(Setting::file);
        boolean tls = store.get("tls").or(caFile != null, Setting::flag);
        store.get("ca_file").require(tls || caFile == null, "is of no use without tls");
        Secret password = store.get("password_file").optional(file -> file.secret(1));
        store.get("user").require(password != null || store.get("user").isAbsent(), "needs a password_file");
        return new StoreConfig(
                address.value().isArray() ? address.list(StoreConfig::address) : List.of(address(address)),
                store.get("user").or("default", Setting::text),
                password,
                tls,
                caFile);
    }

    private static Address address(Setting setting) {
        setting.require(!setting.text().contains("@"), "must look like host:port; a password goes in password_file");
        return setting.address(setting.text());
    }
}
