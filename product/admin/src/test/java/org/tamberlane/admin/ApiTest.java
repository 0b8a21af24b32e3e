package org.tamberlane.admin;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a fresh server. */
abstract class ApiTest {
    @TempDir
    Path dir;

    TestApi api;

    @BeforeEach
    void startServer() throws IOException {
        api = new TestApi(dir);
    }

    @AfterEach
    void stopServer() {
        api.close();
    }
}
