"""libpq's environment variables say where the database is."""

SECRET_KEY = "only for tests"
DATABASES = {"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "deltrie", "USER": "deltrie"}}
DATABASES["default"]["OPTIONS"] = {"options": "-c unenforced_constraints=ignore"}
INSTALLED_APPS = [f"django.contrib.{app}" for app in ("auth", "contenttypes", "sessions", "sites")] + ["shop"]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
TIME_ZONE = "Europe/Oslo"
