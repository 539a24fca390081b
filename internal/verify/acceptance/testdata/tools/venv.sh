# Installing pip would write 1,500 more files, and take longer than all other scripts together.
python3 -m venv --without-pip "$FIRST/environment"
unset PYTHONDONTWRITEBYTECODE
site_directory=$("$SECOND/environment/bin/python" -c 'import site; print(site.getsitepackages()[0])')
# Python trusts a compiled module whose source has the same size and second of modification.
for value in 1 22; do
	echo "value = $value" >"$site_directory/example.py"
	"$FIRST/environment/bin/python" -c 'import example; print(example.value)'
done
ls "$site_directory/__pycache__"
